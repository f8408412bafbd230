# The launcher's death failed both `apply` and its rollback

- **Found by**: a model's independent test of operator commands.
- **Symptom**: the fabric stayed half changed.
- **Cause**: a command started a dead launcher only once, before its first step.
- **Fix**: each spawn starts it if it is dead.
- **Cost**: a new launcher has no previous programs, and [gets them from the command](launcher-death-loses-previous-program.md).
- **Test**: `test_apply_starts_a_launcher_that_dies_meanwhile` in `tests/system/test_failed_upgrade.py`.
