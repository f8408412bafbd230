# A timeout just after the commit stopped the new ToR for 5 s

- **Found by**: a model's independent test of operator commands.
- **Symptom**: a gap of over 5 s, and about 1,500 expired packets.
- **Cause**: to cancel, the command stopped the successor and sent a request to the owner. After the commit these are one process, which was continued only when the request timed out.
- **Fix**: the handover's permit file tells whether it has committed, so no process is stopped. The start after a commit is a step with its own timeout.
- **Cost**: a step after the commit may take 2 s, however short `--timeout` is.
- **Test**: `test_timeout_that_expires_after_the_commit_leaves_the_successor_running` in `tests/system/test_failed_upgrade.py`.
