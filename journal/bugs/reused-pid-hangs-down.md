# A reused pid could hang `down`

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: `down` blocked for as long as a program lived that had a dead switch's pid and whose main thread had ended.
- **Cause**: commands wait for a switch that is exiting, because it still has its sockets, and took any exiting process with that pid for it.
- **Fix**: they wait only for a process named `suvi-switch`, whose exit always ends.
- **Cost**: none.
- **Test**: `tests/system/test_reused_pid.py`.
