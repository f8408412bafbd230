# Finding switch processes and their files

## Problem

No supervisor outlives `suvi up`, yet any later command must find each switch, never signal another
process, and clean up after an `up` that was killed at any instant. Socket paths must fit 107 bytes from
any run directory, and the memory-mapped counters must not wait for disk write-back.

## Identity

| Option | Assessment |
|---|---|
| A pid file | Not built. Pids are reused, and a zombie still answers `kill(pid, 0)` |
| A pid with its start time | Not built. Safe against reuse, but an `up` that is killed between the spawn and the write leaves an unrecorded switch |
| Scanning `/proc` for command lines | Reads every process for each fault. The tests use it, as an independent check |
| A POSIX lock on a file, taken before `exec` | Chosen. `F_GETLK` names the holder's pid, and an exit releases the lock even if nobody reaps the process |

The child inherits the launcher's `flock` on the directory until its `exec`, by which time it holds its own
lock. So `down`, which takes that `flock` first, finds every switch. Signals go through a pidfd, after a second
look at the lock. `posix_spawn` cannot take a lock, and `fork` would copy the page tables of a `suvi run`
with millions of flows, so the launcher calls `clone(CLONE_VM | CLONE_VFORK)`.

One failure: with the caller's standard streams closed, the lock file got one of their descriptors.
Redirecting the stream released the lock, and the switch outlived `down`. The descriptor now moves above 2 first.

Switches share the caller's session. With scheduler autogroups, a session for each would give 832 switches 832
times the weight of the traffic hosts. This was reasoning, and [a measurement](suspicion.md#scheduler-autogroups) reversed it for all but packed switches.

## Files

Files in the run directory itself would inherit its path length and file system, and `down --run-dir .`
would have to tell them from the user's. They live in `/dev/shm/suvi-<uid>-<hash of the run directory>`
instead, which `down` removes whole, even after the run directory was deleted. The reference preset used 110 MB there
after an all-pairs ping. The cost is that systemd-logind empties an ordinary user's `/dev/shm` at logout unless lingering is on.

## Figures

Reference preset, 32 cores, with other work on the machine:

| Operation | Time |
|---|---|
| `up` | 1.7 to 2.3 s in 7 runs |
| `down` | 0.5 to 0.8 s in 4 runs; 2.0 to 2.5 s in 3 runs right after an overload |
| `suvi fault` (kill, restart, pause, resume), including the mapping of 832 state files | 67 to 88 ms |
| `status --json`, `stats --json` | 0.25 s, 0.37 s |
| `ping` between 512 racks, asking each ToR for its free ports | 27.5 s |
| The same, reading a gauge for each host port from shared memory | 6.3 s, and 3.2 s unpinned |
