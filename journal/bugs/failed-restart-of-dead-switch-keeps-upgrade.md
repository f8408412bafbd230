# A failed `restart` during a backoff kept the new program

- **Found by:** a model's independent test of the maintenance commands.
- **Symptom:** `restart` reached a crashed ToR during its supervisor's backoff, and the new process died. The command exited with 3, and the supervisor started the new program from then on.
- **Cause:** A command opens the previous program through the running process. Only the supervisor had that of a dead switch.
- **Fix:** When a backoff begins, the supervisor writes its descriptor's path to a file, with the last owner's pid and the program's inode. `restart` opens it if both still match, and returns to it as for a live switch.
- **Cost:** One small file for each switch that has had a backoff. A switch that is dead without one, as after `fault kill`, still has no previous program, and neither has any on a full file system.
- **Test:** `test_failed_restart_during_a_backoff_returns_to_the_previous_program`.
