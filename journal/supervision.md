# Respawning switches, and surviving a broken upgrade

## Problem
A switch killed from outside stayed dead with no event, and `up --foreground` stayed up with every switch dead. `suvi restart` stopped
the old process before it knew that the new program ran, and left the switch dead and drained.

## Noticing a death
| Option | Why not, or why |
|---|---|
| SIGCHLD | Misses every switch that `suvi restart` started, since its parent was another process |
| A pidfd for each switch | 832 descriptors, where the limit may be 23, and each restart by another process needs a new one |
| Test each switch's lock every 100 ms (chosen) | No state. 10 ms of CPU time in 5 s for 40 switches |

On `small`, on a shared machine with other heavy work, from SIGKILL to the first packet delivered from a host of that ToR: 50, 60, 64, 68 and
80 ms. For an aggregation switch, until `suvi health` succeeded: 87, 93 and 161 ms. These kills were not spread evenly over the check interval, so
up to 100 ms more is possible.

That wait was a third of the pause after a crash with 160,000 held packets (0.27 to 0.29 s, against 0.19 to 0.21 s for `suvi restart`). A check costs about
5 us for each switch, so the interval is now 125 us for each, and at least 10 ms.

## Telling a death from an operator's stop
The action log cannot say: `fault kill` signals first and logs afterwards, so that the logged time is right, and a check can fall between.

| Stop | Sign | Why this kind |
|---|---|---|
| `fault kill` | A file, created before the signal | It must outlast the command |
| `suvi restart` | A `flock` that the command holds | It must not outlast the command: if that is killed, the supervisor starts the switch |
| `fault restart`, `down` | The directory's lock | They already hold it |

## A program that cannot start
`suvi-switch --check` loads the switch's files and prints a fixed line; an exit status alone would accept `/bin/true`. That finds a missing library,
a wrong mode and another state layout while the old process still runs. It cannot bind the sockets, which the old process holds. For later failures,
the launcher opens `/proc/PID/exe` first and executes that descriptor again, which works after a package manager has unlinked the file. That path
remains only for a program that dies after the commit of a [handover](handover.md).

## The systemd unit
`systemd-analyze security` rates the exposure 4.5, from 9.6. A system test runs a fabric with namespace hosts under the unit's capability set, through a
respawn and a stop. The other directives were only checked by `systemd-analyze verify`, not run under systemd. `PrivateTmp` would hide a fabric that
overflows to `/tmp`, and `ProtectKernelTunables` would keep a ToR from turning IPv6 off on its TAP devices. `DynamicUser` would put the fabric out of
reach of `sudo suvi`, which finds it by user id.

## Times
On `small`, a crashed ToR forwards again 0.05 to 0.08 s after its death.
On a shared 32-core virtual machine, `up` of the `reference` preset's 832 switches takes 1.7 to 2.3 s. `down` takes
0.5 to 0.8 s, and up to 2.5 s while the machine is overloaded.

## Whose context a new switch gets
Each command spawned switches itself. `sudo suvi restart` gave a switch of the confined service 40 capabilities in place of 2, and took it out of the unit's
cgroup and seccomp filter. A command from another network namespace bound the switch's port there.

| Option | Why not, or why |
|---|---|
| Record the context, and restore it in the child | Not built. Seccomp filters cannot be read back without ptrace, a lowered hard limit cannot be raised, and each kind of confinement needs its own code |
| Refuse a caller with another context | Not built. Root could never restart the service's switches |
| The old process spawns its successor | Not built. It covers neither a dead switch nor a new one, and stops forwarding during the `exec` |
| The supervisor spawns | Not built. Plain `up` has none |
| A launcher process, started by every `up` (chosen) | Everything is inherited. It takes 12 MB, of which 1.3 MB is anonymous |

On `small`, three alternating rounds on a busy shared machine, with the median of 7 commands in each:

| | Before | With the launcher |
|---|---|---|
| `fault restart` | 17, 19, 24 ms | 17, 19, 24 ms |
| `restart` of a ToR | 348, 351, 354 ms | 345, 349, 353 ms |
| `up`, once a round | 182, 183, 269 ms | 174, 211, 230 ms |

A killed launcher would have ended all maintenance of an unsupervised fabric, so the second option remains for that case: a caller whose credentials, limits, cgroup
and namespaces equal the recorded ones may start it again. The launcher also holds the previous program for a hand-back, since a confined process may not open root's `/proc/PID/fd`.

The program's path came from `/proc/self/exe`, in which a link such as `current` is already resolved. After an upgrade had deleted the old directory, no respawn worked.
The fabric now stores the path as it was executed (`AT_EXECFN`), and resolves it for each start.

## Output and ports
SIGPIPE counted as a request to stop, so the warning about one dead spine stopped every switch if the log reader had gone. It is now ignored. A full pipe had a
similar effect, since the warning blocked before the respawn; such warnings are skipped, and the action log still has them.

A ToR that could not open one TAP port exited, at every respawn. It now runs without the port. Only the first start still fails, so that `up` reports a wrong `taps` entry.
