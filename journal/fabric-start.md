# Starting 3,328 switches

## Problem

`suvi up` of `large` should take 10 s on 32 cores. It took 17.5 s, or 30 s on a virtual machine whose memory had never been touched. [The map](map-at-scale.md) was the suspect, but a timeline of `/proc/stat` and a profile of the whole machine
showed **27 of the 32 cores idle for the first 11 s**:

| Seconds | Busy cores | Work |
|---|---|---|
| 0 to 2 | 3 | `up` writes 6.3 GB of state files, on 32 threads |
| 2 to 11 | 3 to 5 | The switches open 32,768 host ports |
| 11 to 15.4 | 32 | They construct their cores, and flood the map |
| To 17.5 | 7 to 14 | The restart fallback ends |

## The directory's lock

All files of a fabric are in one tmpfs directory. Each host port looked up six missing names (TAP records, its socket, its input file), created a file, unlinked its socket and bound it. A tmpfs keeps no negative directory entries, so each such
lookup takes the directory's lock for reading. Writers spin for a writer, but readers sleep, and get the lock while they sleep. So each creation waits for one wake-up of an idle virtual CPU, and the ports opened at 165 to 300 us each, on any number of cores.
That reading comes from the kernel's design and from which changes helped; the waits were not traced.

Now a port only creates its file and binds its socket. A marker file tells a starting switch that the fabric has no TAP record yet, and `unlink` follows only a failed `bind`. A fabric with TAP ports in its topology starts as before.

`up` had a lock of its own: its 32 threads mapped, filled and unmapped each state file in one address space. They now write only the pages that are not zero, with `pwrite`.

Seconds of single runs on 32 cores, in order. *New* memory had never been touched since the virtual machine's boot. The host withheld under 1% of the CPU time, except in the first run (3%, under a profiler) and the last series (1.4%).

| Version | Files end | Ports end | Ready | On new memory: ports end | Ready |
|---|---|---|---|---|---|
| Before | 2 | 11 | 17.5 | 21 | 30.3 |
| At most 64 switches open their ports at once | | | | 20 | 30.5 |
| At most 16; the run also removed an earlier fabric for 2 s | 4 | 11.5 | 17.3 | | |
| At most 64, and no huge page for custody | 2 | 10 | 15.9 | | |
| **At most 64, no missing names, and `pwrite`** | 1 | 3 | **8.9** | 5.6 | **13.9** |
| The same without a limit | 1 | 3 | 8.4 | | |
| The same, with later changes of the switches | | | 10.4, 8.9 | 6.8 | 15.8 |

The last three rows also have smaller link tables and state files. In the last one, 512 and 1,024 racks took 2.1 and 4.2 s, so the start grows with **the power 1.04 to 1.16** of the links.

**The first guess was a lock convoy**, which a limit on the starting switches would have ended. Alone it gained nothing, so it was removed once the lookups were gone. That was wrong too: on new memory, 75 of the newest 250 tasks then slept for the lock,
against 11 with the limit. So it is back; that rests on one run of each. A test program with the same calls showed only 1.46 s against 0.39 s for 32,768 ports, perhaps because it leaves no core idle.

| Not built | Why |
|---|---|
| A directory for each ToR | Hosts' socket paths are public, and `down` must find an earlier release's TAP records |
| One lock around all ports of a ToR | The ports' own 80 us each would be serial: 2.6 s, estimated |
| Constructing the core before the barrier | About 1 s, but its timers would run while it waits, which is what the barrier ended |
| No restart fallback in a new fabric | 2 s, in which the cores are idle. A machine that returns empty also starts with `up`, and must fall back |

## Limit

On new memory, each first touch also faults in the hypervisor, at about 3 CPU s for each GB. The start touches about 25 GB, so **the target is missed there**. Only smaller switches would help.
