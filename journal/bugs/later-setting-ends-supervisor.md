# A later release's setting ended the supervisor

- **Found by**: a model's independent test of operator commands.
- **Symptom**: after an upgrade, the first `apply` made `up --foreground` exit. A ToR that then died stayed dead.
- **Cause**: the supervisor keeps its old program, and took an unknown setting in the new manifest for a fatal input error.
- **Fix**: it skips such settings. If it still cannot read the manifest, it warns and supervises the switches that it knows.
- **Cost**: none.
- **Test**: `test_supervisor_outlasts_a_setting_of_a_later_release` in `tests/system/test_dead_switch_restart.py`.
