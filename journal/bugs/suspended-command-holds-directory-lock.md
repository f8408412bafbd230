# A suspended command that holds the directory's lock blocks the supervisor (open)

- **Found by:** a model's reading of the supervisor.
- **Symptom:** While `suvi fault restart` is suspended within its lock, a ToR that dies stays dead.
- **Cause:** The supervisor takes that lock for each start, without a timeout.
- **Fix:** None. Without the lock, it could start a switch from files that the command is changing.
- **Test:** `test_supervisor_works_while_a_suspended_command_holds_the_directory_lock`, an expected failure.
