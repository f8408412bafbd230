# A suspended command that holds the directory's lock blocks the supervisor

- **Found by:** a model's reading of the supervisor.
- **Symptom:** while a command is suspended within its lock, a ToR that dies stays dead.
- **Cause:** the supervisor takes that lock for each start, without a timeout.
- **Fix:** a process ignores the terminal's stop signals while it holds the lock, so Ctrl-Z cannot suspend it there. SIGSTOP cannot be ignored, so a supervisor that has waited for 0.1 s sends SIGCONT to the holders that `/proc/locks` lists. SIGCONT does not move one that a debugger or the cgroup freezer holds, so after 1 s without a context switch it is killed. I had feared a half-done change, but every command must already survive SIGKILL, and a ToR that stays dead loses packets.
  The kill alone failed its test: strace stops a killed process at its exit, with its lock, and the freezer of version 1 defers the signal. Such a process runs no further instruction, so the supervisor goes on without the lock. A second lock makes the next command wait if the first is freed meanwhile.
- **Failed attempt:** a supervisor that goes on without the lock after 1 s passes the expected failure. But it started a ToR whose `fault wipe` was held before the deletion of the custody file. The command then deleted the running process's file and failed, `restart` was refused, and a crash would have lost every packet in custody.
- **Rejected designs:** Without the lock, the supervisor could start a switch from files that the command is changing, or one that `down` has just ended. A lock for each switch would still block the switch that the command works on.
- **Cost:** Ctrl-Z has no effect within the lock, which `netns add` holds for most of its time. A command that is stopped there may continue unasked. A breakpoint within the lock ends the command if a switch is dead meanwhile, also one that the command has ended itself.
- **Test:** `test_supervisor_works_while_a_suspended_command_holds_the_directory_lock`, `test_supervisor_works_while_a_traced_command_holds_the_directory_lock`, and `test_supervisor_kills_the_holder_of_the_directory_lock_only_once_it_is_frozen`, which mocks the cgroup's files.
