# `applied.yaml` named the writing machine's key file

- **Found by:** a model's independent test of the maintenance commands.
- **Symptom:** A machine that keeps its files in another directory could not start from a copy of `applied.yaml`.
- **Cause:** The reader makes `key_file` absolute, and `apply` wrote that path.
- **Fix:** It writes the path as the applied file has it.
- **Cost:** With a relative key, `applied.yaml` works only as a copy beside that key, and no longer in the run directory.
- **Test:** `test_copy_of_the_applied_file_uses_the_key_beside_it`.
