# A hung successor kept a crashed ToR dead

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: no process served the rack until `--timeout`, and 2,774 packets were lost.
- **Cause**: the wait for a handover's commit did not watch the old process, and the supervisor leaves a switch under maintenance alone.
- **Fix**: the death of the old process cancels the handover, and the command starts the previous program.
- **Cost**: none.
- **Test**: `test_hung_successor_keeps_no_crashed_tor_dead` in `tests/system/test_maintenance_beside_failures.py`.
