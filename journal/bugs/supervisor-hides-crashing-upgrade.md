# Under a supervisor, an upgrade installed a crashing program everywhere

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: with a program that dies after 1 s, `restart` upgraded six ToRs and exited with 0.
- **Cause**: the command asked only whether each replaced switch was alive, and the supervisor restarts one within 10 ms.
- **Fix**: `restart` and `apply` also read the supervisor's `died` events, and return those switches to the previous program.
- **Cost**: one read of the event log for each switch. `restart` kills the restarted process. A full file system can lose the event.
- **Test**: `tests/system/test_supervised_upgrade.py`.
