# `apply` ignored a return of `max_probe_period` to `auto`

- **Found by**: a model's independent test of operator commands.
- **Symptom**: "no differences", and the fallback stayed forbidden.
- **Cause**: `apply` kept the running value for `auto`, even if the previous file had set it.
- **Fix**: the fabric stores the unresolved file of `up`, and `apply` resolves an `auto` that replaces a value.
- **Cost**: the manifest holds the topology twice from the start.
- **Test**: `test_max_probe_period_returns_to_auto` in `tests/system/test_apply_history.py`.
