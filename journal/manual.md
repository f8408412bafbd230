# A manual of half the length

## Problem

The manual had 29,600 words at af4bbbe3. Each fix had added its special case, so pages transcribed the code's constants, and a reader who wanted to move a prefix was told of a data structure. A rule that each edited page must shrink
made it denser and no shorter: it ended 1,200 words above that of 0.4.0.

## Options

| Option | Outcome |
|---|---|
| Shorter sentences | Tried. The text became a list of clauses that only its author could read |
| A second tier of reference pages | The same words, and two places to keep current |
| A README in each source directory | The headers already say it, and nothing checks prose beside them |
| **Keep what a task needs, the file and JSON formats, and the arguments for order and loops** | Chosen |

What was cut went to one of four places. A tuned constant was already beside its code. A refusal is in its error message. Measurements are in [Earlier figures](earlier-figures.md). The rest is below: limits that still hold, and that few users meet.

## Limits that left the manual

| Area | Limit |
|---|---|
| Machine | At most 1,024 CPUs. Switches use transparent huge pages only while the fabric's could take under a quarter of the RAM. `-DSUVI_FIXED_ADDRESSES=ON` saves 3% of the CPU time, and gives up ASLR for the switch's code |
| Run directory | `restart` and `apply` need the switches' monotonic clock, and fail harmlessly in another time namespace. The launcher locks directories under `/tmp` against systemd-tmpfiles, and renews their files' times hourly. A container's 64 MB of `/dev/shm` slows busy hosts, which use about 1 MB each |
| Memory | A cgroup limit that a ToR cannot read, such as one above its cgroup namespace, is not kept. Swap space does not count as available |
| Custody | Its files are checked only at a start, so a change to those of a running ToR can reach a host. State from another boot is deleted. A TAP write is `in_doubt` only if the device is gone or has an XDP program |
| systemd | If the unit is stopped within 3 s of a kill of `suvi up`, `suvi down` is needed too |
| Upgrades | A switch that dies while no supervisor runs gets the installed program. Captures end at a restart |
| TAP ports | Beside n blocked sockets, a flow shares the paused queue of another class in n of 4,096 cases. Before Linux 6.6, `tap_kernel_drop` can be a lower bound if the ToR and both holders are dead. While a bridge does not forward, its host counts as disconnected. After an outage of over `hold_timeout`, TCP [can wait as long again](bugs/tcp-stalls-after-long-pause.md) |
| Namespaces | The ToR releases an attached namespace a second after its last process; under `hidepid`, the next `netns` command does |
| DHCP | Leases do not expire. Behind a bridge, a second station gets the address only when the first stops answering ARP |
| Stream ports | A client in another network namespace costs a write for each frame or run. QEMU 7.2 does not reconnect after a second client has replaced it. Behind 4,096 unread connections, a new one waits |
| Prefix moves | Transmitted packets follow a prefix only if the former host's ToR answers. The new host's packets can overtake the former one's |
| Outages | Between machines, packets are given up 1.1 s later, because ARP can prolong an outage by that much |
| Exporter, captures | 32 connections, with requests of 8 KB and 30 s. 192 captures for each switch |
| Results | Flows and jobs that end after `apply` has added capacity have no bound. A lost machine's switches get `kill` faults marked `inferred` |
| Simulation | In a fabric of R racks, a flow in the first R/4 periods can wait one more round trip |

## Rules that left the manual

The exact exemptions of the verdicts, of the campaign and of the independent check are code: `src/lab/check`, `src/lab/campaign` and `tests/independent`. Their reasons are in [The checker](checker.md), [Loss exceptions](loss-exceptions.md) and
[The independent check](independent-check.md). The pages of af4bbbe3 have them all in prose.
