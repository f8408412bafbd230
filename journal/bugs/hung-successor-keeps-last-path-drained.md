# A hung successor kept a last path drained

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: the other aggregation switch died while `restart` waited for a new program that hung, and 5,640 of 6,200 packets were lost.
- **Cause**: the paths were checked only until the handover began.
- **Fix**: every wait of a transit switch's replacement repeats the check, and ends the drain if it fails.
- **Cost**: a handover that then succeeds is not drained, and costs retransmissions.
- **Test**: `test_restart_that_waits_for_a_successor_releases_the_last_path` in `tests/system/test_maintenance_beside_failures.py`.
