# `apply` reported a failure after it had applied the file

- **Found by:** a model's independent test of operator commands.
- **Symptom:** with a full run directory or standard output, it exited with 3 while the new topology ran, and left `applied.yaml` empty.
- **Cause:** it wrote that file, and checked its output, after the change.
- **Fix:** it writes a temporary file first, and renames it afterwards. Lost output of `apply`, `restart` and `down` is a warning.
- **Cost:** none.
- **Test:** `test_apply_changes_nothing_if_it_cannot_write_the_applied_file`, `test_commands_that_changed_the_fabric_succeed_without_usable_output`.
