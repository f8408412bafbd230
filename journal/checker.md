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
sends between them failed overloaded runs with 12 to 22 periods. Doing it right needs exact times of
silence from the wires.

## Losses at a crash

A crash first excused only flows that had sent within the last 10 s. On a starved machine, packets sent
by 2.6 s were missing after their ToR was killed at 18.2 s, in a run with no `hold_timeout` loss and
delivery gaps of 10 s and more. The time limit now applies only to ToRs that also gave up packets by
timeout.

That rule was too wide. Two scripted records passed `order` although they broke it: an uncounted loss,
and a `host_disconnected` loss, each followed by a crash 15 s later. A late crash now also needs a loss
that is counted with a crash as its reason, and `host_disconnected` counts as a timeout. The counters
name no flow, so an uncounted loss can still hide among the counted ones of the same ToR.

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

## Discarded copies after a stall

A fault-free run on a busy machine failed `accounting` with 138 copies discarded for lack of a next hop,
and no stall exceeded the dead interval. A switch's last probe leaves up to one period before a stall,
so its neighbors hear nothing for longer than the stall lasts. That one check now uses this silence.
`failover` and `balance` still count only stalls above the dead interval.

The silence is an upper bound, so alone it excused every discarded copy of a run in which no session
ended. A stall below the dead interval now counts only if a link also went down.

## The ideal completion time

The first model charged each hop its delay, half a batch interval and one serialization. Simulated lone
flows, with 8 Mbit/s links and 1 ms batches, then had slowdowns from 0.43 to 1.46.

| Change | Effect by itself |
|---|---|
| No serialization for each hop, since a shaper passes a frame and charges for it afterwards; and at least one whole batch interval for each hop, since the datagram's arrival uses up a wake-up | 11 of 12 lone flows within 30%; the twelfth took 1.7 ms against 1.0 ms |
| Subtract the burst of two batch intervals that an idle link passes | Removes the 2.1 ms by which a 300 KB flow beat its ideal. All 12 are within two batch intervals |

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
