# A dead switch's start waits for no command

## Problem
The supervisor needed the lock of the fabric's directory for each start, and left a switch alone while a command held its maintenance lock. Each exception had got its own rule:
a shared mode for slow steps, SIGCONT for a stopped holder, SIGKILL for a traced one, a bypass lock for a killed one that could not exit, and a look at the state of the maintenance
lock's holder. Testers still kept a ToR dead in five ways, for up to 21 s: containers that start and stop, a supervisor without `CAP_SYS_PTRACE`, a wave of `apply`, a traced `restart`,
and an `apply` whose output was blocked. The rules also read `/proc/locks`, which had 3,000 lines on a busy machine.

## Options
| Option | Why not, or why |
|---|---|
| Make the supervisor's wait fair | Not built. It still waits for each holder ahead of it, and a holder runs `ip` and waits for the RTNL lock |
| Move `netns` and CNI to another lock | Not built. It leaves `apply` and the maintenance lock |
| No lock at all | Tried earlier, and [failed](bugs/suspended-command-holds-directory-lock.md): a start in the middle of `fault wipe` loses the custody file |
| A lock for each process, only around that process's own kill, files and spawn (chosen) | The supervisor only tries it, so one switch never delays another. `down` locks all of them with one call |

The locks are byte ranges of one file, at a hash of the name, so a start needs no free space. They belong to the open file description, because `suvi run` injects faults from threads.
Such a lock names no pid, so a second, ordinary lock does, for the SIGCONT that a stopped holder still gets.

I had rejected a lock for each switch before, because it "would still block the switch that the command works on". That is true only if the command holds it for its whole work.
Two kinds of work had to stop needing it:

- **`netns` and CNI** change the files first, and look for the ToR afterwards. A ToR that starts in between finds what a killed command would have left, which it already had to handle, and is then asked for a reload.
  One state was new: a record whose namespace is not mounted yet. The ToR deleted that as left over, and now leaves it while it has no device.
- **`restart` and `apply`** no longer keep the supervisor away. They read a death from the action log whenever the pid changes, and hand back from whatever process then runs.

`apply` still takes the directory's lock. It polled for that, and starved beside containers (42 s); a thread now makes the blocking call, which keeps its turn in the kernel's queue.

## Which program a switch ran
Three records inferred this from pids: the supervisor's, a file that it published during a backoff, and the launcher's. Each fell back to the installed program in silence.
Now a switch writes the device and inode of its program into its lock file, and whoever holds that file open is asked for it by that identity. The launcher holds the program that was installed at its start,
and the last two of each switch. It refuses a handover to a program that it does not have. Only a dead switch gets the installed one instead, with a message.

A copy of the program in the fabric's directory would need no descriptors, but takes 23 MB of a `/dev/shm` that may have 64 MB and `noexec`.

## Slow or hung
A command killed a new process after 2.5 s without a batch, and a ToR killed a holder after 1 s without an answer. Both now count only the time in which the process slept or used a core (`ProcessClock`),
as the switch's own hang detector does. `/proc/PID/schedstat` would give the wait directly, but needs a kernel option; I did not try it.

## What remains
A debugger or the freezer that holds a command between its own kill of a switch and the spawn, or in the rename of a dead switch's configuration, keeps that one switch dead. Nothing kills the command any more. `test_supervisor_starts_the_switch_of_a_traced_restart` is an expected failure. The launcher could do the kill and the spawn in one request, so that no command holds the lock; that was not built.
