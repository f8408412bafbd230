# An `apply` that added a TAP host could not roll back

- **Found by**: a model's independent test of operator commands.
- **Symptom**: the rollback timed out, and the previous file was refused. After a failure, a leftover record broke later files.
- **Cause**: an open TAP device always counts as in use, and nothing removed its record.
- **Fix**: a rollback first returns such a port to a stream port, and releases its device. So does any file, while some local switch does not yet know the host. Each rollout adds the records that its file lacks.
- **Cost**: none.
- **Test**: `test_unfinished_apply_of_a_tap_host_is_undone` and `test_tap_device_that_cannot_be_opened_fails_only_its_file` in `tests/system/test_apply_resources.py`.
