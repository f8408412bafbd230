# An interrupted `netns delete` orphaned its namespace

- **Found by:** a model's independent test of host ports.
- **Symptom:** after Ctrl-C, `delete` found no namespace, `add` refused its name, and `down` left it.
- **Cause:** the ToR closes a device when its record is gone, so the command removed the record first.
- **Fix:** it renames the record, and removes it last. `add` and `delete` first rename such a record back, and `down` releases it like any other. The rollback of a failed `add` had the same fault, and uses the same order.
- **Cost:** Not measured.
- **Test:** `test_command_after_a_killed_delete_finds_the_namespace` and `test_command_after_a_killed_rollback_of_add_finds_the_namespace`.
