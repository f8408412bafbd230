# Judging the promises from outside

## Problem

A switch that reports on itself cannot show that it is wrong. The verdicts must come from hosts, wires
and the fault log, on 832 switches with hundreds of faults, across machines, and in simulations of a
few milliseconds each.

## One path for one machine and for many

Each machine reduces what it sees to an `Evidence` value. Values merge, and one function judges any of
them. `suvi run` judges its own value and `suvi report` the merged one, so no second implementation
exists for several machines.

The other option was to store the hosts' raw records and merge those. They are dense arrays of 56
bytes for each flow, so 4 million flows on 100 machines would be 22 GB. The reduced evidence of the
reference fabric is 4.5 MB for 1,800 idle periods. The price is that a loss in a flow between two
machines is known only from its sender's state.

## Failover

The wires keep one last send time for each link and rack: 6.3 million on the reference fabric.

| Option | Why not, or cost |
|---|---|
| Read all of them at each fault | 100 MB for each fault; not built |
| Ask whether the hop reaches the rack in the surviving graph | Vacuous: a live hop always does, back through the sender |
| For each sender, search the graph without it | 10 million steps for each fault; not built |
| One search for articulation points, then read only the invalid wires that sent something | 2.0 ms for each fault with 20 switches dead. Chosen |

A repair lets valid sends overwrite the times, so the collector reads them just before it. A repair on
another machine comes by another clock, so the collector also keeps one reading for each 10 periods
and ignores those of the last 250 ms.

The first run under overload failed this verdict with 17.5 periods. The wrong guess was a false verdict
through stalls. None of the first eight violations overlapped an unplanned pause of its sender: the
core stopped its own clock during stalls of 2 to 5 periods, which stretched its dead interval. The
check stayed as it was.

Treating a switch whose wire counter stood still between two polls as a failed hop was tried and
removed. A switch can wake and fail again between polls, so separate outages were joined, and the valid
sends between them failed overloaded runs with 12 to 22 periods. Release 0.1.0 therefore did not judge sends to a switch in an
unplanned pause, and took pauses from the switch's own stall events.

## Pauses and delays from the wires

The evidence had to be independent of how often a switch probes, of sealing, and of other machines' clocks.

| Option | Outcome |
|---|---|
| A pause is a gap in a switch's datagrams | Not built: a switch whose probes go unanswered sends fewer, and would excuse itself |
| A pause is a gap in the service of its wires | Chosen. The time of the last batch outlives the process, so a kill from outside shows too |
| Feed each pause into the surviving graph | Not built: 2 ms for each change on the reference fabric, and blind to other machines |
| The sender compares its sends with its own last arrival on that wire | Chosen. One clock, and exact ends, so no outages are joined. It also judges a neighbor that is only 10 periods late, which no switch can tell from a dead one |
| Round trips by matching datagrams at both ends | Not built: 22 million entries for 1,800 periods of the reference fabric |
| Round trips from a trailer on each datagram | Not built: 8 bytes on a 60-byte probe datagram |
| The wire times the oldest probe that no echo has answered | Chosen. The probe's timestamp is only a name. Fewer probes do not shorten the wait |

The first version took a whole period off each wait, for the echo's wait for the neighbor's next probe. That reads a round trip of 5.9
periods as timely, so the wire now uses the echo's own hold time, capped at one period. It also counted every long silence as a fault:
with 8 kills behind heavy-tailed delays (simulated), "17 of 179 faults judged". Only pauses count now.

With real processes, an aggregation switch that was stopped from outside for 0.8 s gave `not_exercised` in release 0.1.0. Now its 6 links are judged.

Sends toward a live hop whose own next hop is in an unplanned pause are not judged.

## Losses at a crash

Release 0.1.0 judged a flow by its first and last send, so a restart at 1 s excused a loss at 20 s, and under `accounting` any ToR's
crash explained every `hold_timeout`. Two earlier repairs had each added a condition to that rule.

Receivers now record each gap with the send time of the packet before it and the arrival of the one after it. The second is exact
evidence that the packets were no longer held. The first is only a lower bound, because a paused host can send at any later time, so the
count does the rest: a rack's excused packets must fit its `ingress_crash`, unread frames and `egress_restart`. The counters
name no flow, and `unconfirmed` includes packets that arrived (15,499 against 12,942 missing in one simulated run), so a loss can still
hide in that difference if it also overlaps the crash.

A time limit on held packets failed on a starved machine: packets sent by 2.6 s were missing after their ToR was killed at 18.2 s. It
applies only to the end of a flow, at a ToR that also gave up packets by timeout.

Losses are judged after the merge, since the gap is known on one machine and the counters on another. That also lets a
destroyed machine's fault be inferred first.

## Hashed packets in a slow queue

`bench/fault_tolerance.py --simulate --preset small --shape link-rate=5Mbit --scenarios tor-faults`
failed `fallback` on seeds 2, 3 and 6 of 1 to 7, with 59 to 65 periods (simulated). Each had a ToR that
restarted while one uplink ran at a quarter of its rate. Samples carry the time at which a packet enters
the wire, and these had been hashed before the fallback ended and had then waited in that link's queue.

Trusting the switch's own `fallback_ended` event would pass a switch that reports it and keeps hashing.
The check instead dates such a packet at the switch's first balanced sample, unless a balanced packet
has already left the same FIFO queue. The three runs then show 19 to 20 periods.

## Balance

A hot link from a spine has no alternative at that spine, but its traffic had one at its source. So the
check takes sources and destinations from the sampled headers, and searches for a cold shortest path
from the ingress ToR. Bytes for each destination alone cannot name the source.

A step in offered load shows in 19 comparisons of adjacent windows. Excluding them all would start the
first judged window 140 periods after a step, not 50. The step is placed where the change is largest.

That misplaces steps that are less than a window apart: after phases of 95% and 20%, the largest change
lay 60 periods into a 60% plateau, and the reference swing had no judged window. Cutting the earlier window
at the previous step does not help, because the true step is no local maximum. A window is now also judged
if all its bins, the six before it and the one after it are within 10% of each other.

## Excuses for balance

In release 0.1.0 a step of any rack, even within the rack, suspended the verdict for the whole fabric. `ecmp` under storage at 70% was
never reported. Simulated on `small`, seeds 1 to 3:

| Rule | `ecmp` | `suvi` |
|---|---|---|
| No excuse | 105, 107 and 86 violations | 0 |
| Steps excuse only the paths of the rack pairs that changed | 0: every loaded link-window has a step | 0 |
| And never 200 periods in a row | 18, 52 and 42 | 0 |

Real processes at 20 Mbit/s gave 125 for `ecmp` (181 without excuses) and 0 for `suvi`. Scoping alone decides the other case, a lone
elephant beside bursts in another pod. Under storage `suvi` has no judged link-window, so its verdict is `not_exercised`.

A fault first excused only traffic that had it on a shortest path. That failed 2 of 300 seeds of the sweep: a spine's death moved an incast onto
one downlink, and a packet from within the pod, in the window that began with the fault, had a cold alternative. No switch can avoid that
packet. The load that a fault moves now counts as a step, with a step's threshold and its 200-period limit: 0 of 300.

The backlog rule, which was lenient whenever any flow anywhere ended, is gone. No seed of those 300 needs it. Requiring half of the
loaded link-windows changed 218 passes to 207.

A step of a rack's sum is missed within one window of a larger step of the same sum, because it is no local maximum. That errs toward judging.

## Discarded copies after a stall

A fault-free run on a busy machine once failed `accounting` with 138 copies discarded for lack of a next hop, after a stall just
below the dead interval. Release 0.1.0 excused that if a link also went down. The excuse rested on the switch's own counter, and a suspect
hop is now used when there is no other, so it is gone.

## The ideal completion time

Release 0.1.0 fitted the ideal to the switch: a batch interval for each hop, less the shaper's burst. 68 to 75% of storage flows on
`medium` beat it, and the cost of batching was invisible. It is now a bound from rates and delays alone.

Adding the last frame's pipeline to the time at the rack's summed rate is no bound: two frames on two slow uplinks travel side by side. The ideal
is the larger of the host links' pipeline and the rack's cut. With real processes, 0 of 5,729 storage flows beat it, under `suvi` and `ecmp`.

In that run 11.7% of the bytes were in whole flowlets, at 1.2 packets for each choice of hop. The share of small flows that travel whole is not
reported: the switch does not know a flow's size, and the wires sample one packet in 64.

## Cost

CPU time on the reference shape, with scripted records and idle wires:

| Step | 400,000 flows | 4 million flows |
|---|---|---|
| 1,200 polls of 12,288 wires | 0.43 s | 0.40 s |
| 580 faults | 1.2 s | 1.2 s |
| Verdicts, ideal times and bounds | 0.17 s | 0.54 s |
| Writing the three files | 0.50 s | 4.3 s |
| `suvi report` | 1.2 s, 109 MB | 6.6 s, 778 MB |

Of the 4.3 s, 1.9 s is the summary, which sorts the flows' times for the two concurrency peaks.

## Merging many machines

One merge of 96 machines took 71 s. The flows were not the cause: that run was above 90% load throughout, so
nearly every wire had an entry in every window. Synthetic results of that kind (2.8 million entries, 4 million
flows, 1 GB) took 63 s and 4.3 GB on 8 cores.

| Cause | Share of 125 CPU-seconds | Change |
|---|---|---|
| All entries were sorted again after each machine, on one thread | 30% | Group them once, in the verdict |
| 32 parser threads on 8 allowed cores, contending for the address space | 9% in kernel locks | One thread for each allowed core |
| Shortest distances for every source and window | 4% | Only when a cold path reaches another rack |
| The summary, with its four sorts of all flows, was built three times | 3% | `RunResult` keeps the flow statistics |

Together: 15 and 19 s, 1.7 GB, and an identical summary. Most of the rest is the JSON tree of those entries. A
streaming parser would remove it, and was not written, since only such an extreme run pays for the tree.

## Lateness under slow probes

A wake-up counted as late from half a probe period on. With 200 ms probes, 40 switches at 1 Gbit/s on one
core took 90 times the bound, yet one run was not `cpu_limited`: 5.6% of its time was in waits of over
100 ms, against a limit of 10%. The threshold is now at most 10 ms or four batch intervals, which
changes it only for probe periods of over 20 ms and over eight batch intervals.
