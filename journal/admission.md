# One ledger at the edge

Figures are **simulated** unless stated. Real processes ran on a busy, shared machine. P is the probe period.

## Problem
Pausing one ToR of `small` for 3 s delayed packets between healthy racks by 3.06 s, after the pause. Only packets that arrived during a stall got the hold buffer, so later ones queued
behind the backlog and filled the ingress buffer. That buffer and the hold buffer counted packets, and five mechanisms decided admission.

## Options
| Option | Outcome |
|---|---|
| One large buffer | Not built. Every incast would queue for seconds |
| A credit for each port and destination, which only shrinks after the stall | A prototype: 1 ms against 2,363 for a pause, but 1,643 ms with 64-byte packets |
| A credit of the line rate times the outage | Not built. It needs a second decay rule where the settings count packets |
| **Accounts in bytes; everything is held for four times the outage, then decays by 1/32** | Chosen. Fair queues make a heavy sender's backlog *grow* after the rack returns |

Bystanders' worst completion time on `small` at 70% load is 5 ms without a fault, and 10 ms with a pause of 3 s. A backlog that restarts at four packets and takes queues for three times
as long made that 7 ms, and drained as fast. With real processes and before that rule, the longest delay was 14 to 23 ms for a pause, a cut, a death and a crash loop, and the drain took 93 to 96% of the spare rate.

At 95% load, a pause of 4.5 s loses nothing, but bystanders wait during the drain: up to 2.7 s before that rule, and 0.27 to 0.35 s now. Single packets wait under 75 ms, with one exception. In a trace, the slow ones
belong to each host's heaviest flow, and wait at their ingress ToR for the grant of a full host link. Headers bring the links to 98%, so what the backlog takes from a shared link comes back as a burst that drains slowly.
A backlog that yielded everything would never drain at this load, so this stays.

A third packet size class keeps RAM within four times the bytes. The ledger and the new reorder window together cost 1.3% more instructions.

## A silent rack
What is sent to a dead ToR cannot go to its successor. Fifty periods into a silence, a dead ToR and one that runs once in 100 look the same, so one of the two must pay. A grace time would
only move the loss, and a time of death in a file would trust disks and clocks. A first transmission now waits for an answer. With all aggregation switches running once in 100 ms, a lone packet and its
completion notice take 1.14 s, against under 0.41 s before. The slow-machine tests allow that round trip, and the campaign does so only where every path is silent.

## A pause beyond `hold_timeout`
Real processes, kernel TCP, a pause of 10 s at the receiver's ToR. BBR showed the stall, and CUBIC did not. After a kill of that length, flows resume at 11 to 14.4 s.

| The resumed ToR | Flows resume at, s |
|---|---|
| Delivers all it has | 13 to 23 |
| Also drops its own hosts' packets | 11, but 17.8 for flows out of the rack, which had lost nothing |
| Discards only what waited in its sockets | 11 to 13.5 with many flows, but 15 to 23 with one: a single staged frame is enough |
| **Waits until the senders' `base` shows what was given up** | 11.2 to 12.7 |

That did not hold for BBR with a full window. `ss` showed why: the receiver's last ACKs had waited in the paused ToR's TAP queue. Each gave a sample of 10 s, the timeout became 30 s, and the segments behind them had been given up.
Eight flows on `small` at 20 Mbit/s, outages of 7 to 13 s; seconds from the rack's return until a flow resumes:

| | Runs | Bulk BBR into the rack | Other flows into it | Flows out of it |
|---|---|---|---|---|
| A kill | 13 | 0.4 to 5.0 | Up to 3.0 | Up to 11.0 |
| A pause | 8 | 0.3 to 5.6, and over 14 in three runs | Up to 3.2 | Up to 0.4 |
| A pause, after which the ToR drops pure ACKs until it writes again | 15 | 0.9 to 7.2 | Up to 3.4 | Up to 0.5 |
| **It drops them only in its first batch** | 15 | 0.3 to 5.2, and over 14 in one run | Up to 3.3 | Up to 0.1 |

The third row broke a promise, in 180 of 800,000 campaign seeds: it also dropped what a host sent after the pause. The fourth misses ACKs that the first batch does not reach, which is the probable cause of its one slow run.

That rule was [later removed](bugs/pause-drops-tcp-acknowledgments.md), since it dropped accepted packets.

One long sample remains, after a kill too: the answer to a duplicate segment echoes an old timestamp. A flow with data in both directions keeps its stale ACKs.
Dropping every stale packet would cover that, but would make a stall of a slow machine lose data.

The first version also made a blocked port wait. Its reports then showed no progress, and 5 of 6,000 seeds lost packets.

## What the campaign found
- A burst of ICMP errors ahead of a slow reader's packets counted as no progress, and those packets were given up.
- After a slow phase, a stale round trip of 460 P spaced requests seconds apart. The probe timeout now has a bound.
- Under `hula`, a channel with two uplinks kept the only uplink of another full, which then sent nothing for 66 P.

## Late bystanders
Bystanders were still 10 to 34 P late in 1 of 25,000 campaign seeds, although the check limited host links to twice the slowest link. Traces showed four causes:

| Cause | Change |
|---|---|
| The first report after a pause counted the queued requests as arrivals, and raised a window from 4 to 72 packets | A backlog's window grows by at most a quarter in a round trip |
| An outage under 5 P and 4 round trips was not recognized. Its backlog left as one burst, and two in a row filled the ingress buffer | Without a trusted route, 5 P and one round trip suffice, and the window shrinks to its flight |
| On a long path, three times the queue delay still allowed a queue of 10 P | A queue of 5 P gives a backlog its minimum rate |
| A channel whose only uplink another kept full sent one packet in each round trip | One in each batch |

6,000 seeds of that check alone, with host links of any rate. The changes were not measured apart, except for the growth:

| Version | Checks with over 10 P | Worst, P |
|---|---|---|
| Before | 7 | 20.1 |
| Growth by a half | 0 | 9.2 |
| **By a quarter** | 0 | 7.1; 9.2 in 30,000 other seeds |

Seed 810005484 was still 29 P late, with 1 Gbit/s hosts and 50 Mbit/s uplinks. The wrong guess was that the backlog's minimum rate filled the uplinks; scaling it to them gave 25 P. The trace showed that the copies lost in the cut
had shrunk the window to 0.3 packets. It took 85 P to grow back, the backlog outlasted its time in the hold buffer, and its rest left under the ordinary law. Such losses now leave four packets.

The check no longer limits host links. A second class in the link queues was not built: it would cost every packet CPU time.

## Stale waits on slow machines
- A pacing pause from a slow phase delayed a later lone packet by 27 to 50 P (five `slow-checks` seeds). An idle channel now defers one pause. Forgetting the pause would let sparse channels escape pacing.
- With a `transit_buffer` of 1 or 2, each batch's requests filled the uplink's count, so a lost copy was never resent (four seeds). Only data counts now.
- Seed 500006208 lost one packet at link after link, as each learned of a size limit, and waited for a reorder window of 50 P each time. A stale round trip was the wrong guess. Failed retries now halve the window.
- [Fixed later](campaign.md#tracing-the-open-failures): in `slow-checks` seed 7303901 every packet is confirmed, but a switch that runs once in 100 P takes longer to drain its duplicates than the campaign waits.

## Real processes
[The figures](../docs/performance.md#faults) are in the manual. With every third host of `medium` on a TAP port and six client threads, delays grew to 1.8 s without a fault and
8.4 s with one, so the client now has more threads. The spare rate is that of the host links. A rack's switch links have the same sum and also carry headers and reports, so 1 is out of reach.
`reference` at 70% load needs nearly all 32 cores: without a fault its longest delay was 0.36 s, and 8.4 s beside compilers.

TAP runs on a busy machine lacked packets even without a fault, for two reasons. A starved ToR refuses frames, and counted all 11,016 of them. And up to 71 packets were misordered, which the client also counts
as lost.

Packet sockets on both TAP devices showed that **the sending host reorders them**. Linux marks a neighbor as resolved, and then sends the packets that waited, from the ToR's `write` of the ARP reply. The application's next packets overtake those.
Runs of 0.1 s with 64 TAP hosts on a busy machine, each row about 827,000 packets:

| ARP caches | Runs with misordered packets, of 50 | Misordered at the sender's device | At the receiver's | Flows whose two captures differ |
|---|---|---|---|---|
| Empty | 32 | 896 | 896 | 0 |
| The gateway is resolved | 5 | 37 | 37 | 0 |
| **The hosts of the same rack too** | 0 | 0 | 0 | 0 |

Every such sender had sent an ARP request in that run. The benchmark now fills the caches first.

## The drain's bound
On `medium` the drain takes about 0.9 of what the *host* links have spare. In a simulation, all four switch links of the returning rack are 99.9 to 100.1% full in both directions, from 0.2 s after its return until the backlog is gone.
Headers and reports take 3% of them, which is a tenth of the 30% that is spare. Only a smaller header or fewer reports could raise the figure.

## Overload
Real processes, 4 pods on 4 cores at 20 Mbit/s, two runs each while the machine was otherwise quiet. Beside other load, every version had gaps of 5 to 25 s.

| An overloaded ToR's ingress buffer | Longest gap, s |
|---|---|
| Release 0.2.0, in packets | 1.4, 1.5 |
| In bytes | 2.5, 2.1 |
| Scaled like the admitted rate | 2.0, 1.8 |
| The same, and the window's round trip limited to 5 P (one run) | 2.0 |
| **Half of the scaled size** | 1.9, 1.7 |
