# A rollback failed on a ToR that was still starting

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a signal just after a new ToR was spawned left the fabric half changed.
- **Cause**: the rollback asked that ToR about its hosts before it had a control socket, and took the failed request for an error.
- **Fix**: a failed request only continues the wait.
- **Cost**: none.
- **Test**: `test_rollback_waits_for_a_new_tor_that_is_still_starting` in `tests/system/test_host_removal.py`.
