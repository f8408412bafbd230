# `apply` erased rate and delay faults

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a change of the configured values removed both faults, and a rollback left them in one direction only.
- **Cause**: a new configured value overwrote the one in effect.
- **Fix**: it does so only if the previous configured value is in effect.
- **Cost**: a link with such a fault takes a file's new value only once the fault is undone.
- **Test**: `test_rollback_restores_drains_faults_and_counters` in `tests/system/test_apply_state.py`.
