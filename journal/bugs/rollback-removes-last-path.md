# A rollback removed the last working path

- **Found by**: a model's independent test of the fixes to operator commands.
- **Symptom**: the old aggregation switch died while `apply` added another. The rollback stopped the new one, and all later packets were lost.
- **Cause**: a rollback had no last-path check.
- **Fix**: it makes that check before it begins, if the fabric's state is known. If the check fails, it reports that it did not finish.
- **Cost**: the fabric then stays partly changed until the next `apply`.
- **Test**: `test_rollback_keeps_a_new_switch_that_is_the_last_path` in `tests/system/test_maintenance_beside_failures.py`.
