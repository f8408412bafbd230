# `apply` did not say that `auto` now gives another probe period

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a machine that restarted from the applied file had no link to the others.
- **Cause**: `apply` kept the running period without comparing it with the one that `up` would resolve.
- **Fix**: on several machines it compares them, and names `applied.yaml` if they differ.
- **Cost**: none.
- **Test**: `test_apply_names_the_applied_file_if_auto_gives_another_period` in `tests/system/test_apply_resources.py`.
