# A second command made a `wipe` or `restart` fail

- **Found by:** a model's independent test of operator commands.
- **Symptom:** a `suvi restart` during a run's scheduled `wipe` ended the run with status 3.
- **Cause:** a restart waits for its new process without the lock, and took the death that another `restart`, `wipe` or `kill` caused for a failed start. A `kill` just before the spawn could also find no process, and leave a running switch marked as kept dead.
- **Fix:** a death counts only under the lock, and not if a `kill` caused it. A restart checks that mark again after the spawn.
- **Cost:** none.
- **Test:** `test_restart_succeeds_if_another_replaces_its_new_process`, `test_restart_succeeds_if_a_kill_ends_its_new_process`.
