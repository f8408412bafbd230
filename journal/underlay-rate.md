# A send rate for links between machines

## Problem

When the network between machines carries less than the hosts offer, the excess queues there. No window sees that queue, and probes cannot
overtake it. So it grew until healthy links went down, traffic took detours through the same bottleneck, and the links came back.
`bench/saturated_underlay.py` limits each of three namespaces to half of the offered load: 0.4.0 had 340 link failures in 5 s, and 68% of the limit carried hosts' packets.

## Options

| Option | Verdict |
|---|---|
| Add the underlay's delay to each record's queue delay, and let the windows react | Not built. Their law settles at several `queue_target`, which is several periods, and probes would wait behind that queue |
| A rate that is a fixed function of the delay, as the channels have | Not built. With links of k times the bottleneck in all, the queue is k times the target |
| A longer probe period | [Helps only where the probes alone fill the network](bugs/lost-datagram-size-stays-in-use.md), and delays failover |
| **The received rate, corrected toward a target delay** | Chosen. The excess waits in the link queue, where probes go first and windows and shares see it |

Each probe between machines reports the bytes that have arrived, so the received rate is a recorded fact, also when datagrams are lost. The delay is one-way: the existing
timestamps give it up to the clocks' offset, and the round trip's excess bounds it, which also follows their drift. A round trip would throttle a direction for the other one's queue.

A standing queue cannot be told from a longer path. The limit therefore drains the queue every 48 periods, and a delay that does not fall in 8 periods and two round trips becomes the new minimum.

## What each part gains

Simulated: three pods that each offer 122 Mbit/s, with 1 ms probes. Cells are Mbit/s delivered to a pod, and in brackets the failures of three link ends in 1 s.

| A machine may send | No limit | First version | Final |
|---|---|---|---|
| 120 Mbit/s | 80 (72) | 106 (0) | 102 (0) |
| 60 Mbit/s | 41 (201) | 50 (0) | 50 (0) |
| 16 Mbit/s | 9.3 (213) | 10.7 (36) | 10.6 (31) |
| 12,000 datagrams of 1,500 bytes | 62 (38) | 74 (0) | 74 (0) |

Stalls of the network are no queue. The neighbor echoes only the newest probe, so a stall gives one long delay at most, and the limit needs two in a row. With stalls of 3.3, 33 and 126 ms
(median, p99, maximum), storage traffic and a permutation on `small` gave byte-identical times with and without the limit, at two probe periods.

On real processes, three runs of 10 s alternately with 0.4.0, on 32 quiet cores (the hypervisor withheld 0.1 s). Headers, acknowledgments and probes leave at most about 89% for hosts' IP packets.

| Limit over load; probe period | 0.4.0: % of the limit | Link failures | Now: % | Link failures | Resent, % |
|---|---|---|---|---|---|
| 0.5; 10 ms | 65.5, 65.8, 64.1 | 386 to 398 | 81.9, 82.6, 84.0 | 13 to 20 | 1.0 to 2.6 |
| 0.5; 5 ms | 64.6, 65.1, 65.3 | 459 to 675 | 81.4, 80.4, 82.0 | 101 to 148 | 2.0 to 5.9 |
| 0.2; 10 ms | 63.7, 63.7, 62.9 | 732 to 808 | 77.5, 73.3, 75.1 | 120 to 163 | 3.0 to 4.6 |

That missed the target of 85%, with the network idle for 6% of the time. The guess was that loss timers and queue targets had to follow each path's round trip.

## A limit that nothing uses

A trace of each link's delay, limit and budget on real processes showed another cause. Whenever the channels' windows left a link idle for a few periods, its limit went on growing, to over twice what it carried. The next burst then
passed whole, the queue jumped to 3 or 4 P, and the cut that followed left the network idle. A limit now grows only to 1.25 times the received rate, until the queue has been empty for 16 measurements.

The benchmark's fabric, **simulated** with three seeds; cells are the hosts' share of the limit in %. The last column is the slowest flow of `EveryTierLeavesAnInfeasibleProbePeriodAndReturnsToIt`, over 24 seeds:

| Limit over load | 0.75 | 0.5 | 0.2 | 0.075 | Ends at, ms (limit 240) |
|---|---|---|---|---|---|
| Before | 80 to 84 | 84 to 87 | 87 to 89 | 85 | 220 to 227 |
| **The bound on growth** | 86 to 88 | 88 to 89 | 89 | 87 to 88 | 220 to 227 |
| A target that rises twice as steeply for slower links, from about P/4 | 84 to 86 | 86 to 87 | 87 to 88 | 81 to 86 | |
| Both | 86 to 89 | 89 | 88 to 90 | 86 to 87 | **223 to 275** |
| Twice the control time | | 87 to 88 | | | |
| Half the budget's depth | | 84 to 88 | | | |

The steeper target equalizes the links of one queue, and carried up to 87% on real processes. But its lower start is below the probes' own queue where datagrams are scarce, so it was not kept.

Real processes at half the load, three alternating runs of 10 s on three cores of a busy machine:

| | % of the limit | Resent, % | Link ends down |
|---|---|---|---|
| Before | 81.0, 79.7, 81.1 | 1.9 to 3.1 | 30 to 45 |
| Now | 84.2, 86.3, 85.9 | 0.3 to 1.6 | 2 to 13 |
| Now, on 32 quiet cores | 86.3, 84.8, 85.2 | 0.1 to 1.4 | 6 to 10 |

## Wrong guesses

**That bytes are the only scarce thing.** In `BatchesGrowUntilTheDatagramsFit` a machine is short of datagrams, of which probes take two thirds. Cutting bytes does not help there,
and a mesh of 200 ms ended at 437 ms instead of 205. Ranges are over 16 seeds:

| Change | Ends at, ms |
|---|---|
| A limited link sends only full datagrams between probes | 228 to 315 |
| The same, but spacing partial datagrams less as the limit rises | 392 to 687 |
| Limit only a link whose datagrams were mostly full | 222 to 286. An idle link looks like that, and was cut for the others' queue |
| Full datagrams first; a limit only while the delay rises, falling by at most half in a step | 204 to 217 |
| The same, by at most 30% | 204 to 214; but at a seventh of the load, three times as many link failures |

The final step is 40%. Counting each link's datagrams then added nothing, and was removed.

**That such steps suit every link.** They were tuned on that one test. On real processes they carried 73 to 77% of the limit, with 74 to 125 link failures in 10 s, where cutting at once had
carried 81 to 88%. A link now cuts at once down to one full datagram a period, since that saves datagrams too, and takes steps only below it.

**That a longer queue keeps the network busier.** On real processes, targets of 0.125, 0.25, 0.5, 0.75 and 1.25 periods carried 83, 85, 83, 81 and 80% (two runs each, on a busy machine). A longer
target brought link failures and needless retransmissions. Under 0.5 the probes' own queue in the test above exceeds the target.

**That probes should wait whenever the link is in debt.** An idle link's limit is near its probes' rate, so it deferred them, and was taken for degraded. A floor of 1/128 of the link rate made that worse:
54 to 122 failures in 8 s. Probes now wait only beside waiting data. Acknowledgments use up the limit but never wait for it, which took the failures from 24 to 10 and the share from 80 to 83%.

## Two controllers at the start of a shortage

One seed in six of `BatchesGrowUntilTheDatagramsFit` ended late, so any change of the core could tip it. A trace of each link's delay and limit showed why. The datagram pacer followed the *smoothed* round trip, so the queue
reached 6 P before it acted, and the send rate then cut every link to a third of its load. Later, a delay just above the target cut a limit of 69 Mbit/s to the 13 that its link had happened to send.

| Simulated, 48 seeds; the share with 20 | The three latest ends, ms (limit 210) | Data's share of a saturated network: mean, least |
|---|---|---|
| Before | 224, 229, 233 | 86.7, 81.7% |
| The pacer takes the latest round trip if that is longer | 210, 211, 215 | 86.1, 82.0% |
| Alone: a delay under P lowers a limit only by its own factor | 222, 223, 238 | 84.8, 77.3% |
| Both | 210, 211, 212 | 85.4, 73.1% |
| The second only for a link that uses under 70% of its limit | 208, 208, 209 | 86.5, 80.7% |
| On 96 and 32 other seeds: before | 238, 239, 242 | 86.7, 78.0% |
| The last variant | 210, 210, 216 | 86.6, 74.8% |
| **... and full datagrams from a delay of P/2** | 208, 209, 210 | 86.6, 79.5% |

## Not covered

A policer that drops without delay gives no signal, and is treated as a lossy link. With a queue of 5 ms, 85 to 86% of the limit carries hosts' packets, with or without the send rate, and half of them are sent twice.

Probes that alone exceed the network, where `max_probe_period` permits no fallback, still stop delivery (`SaturatedUnderlayCarriesDataBesideTheProbes`). One attempt sent them every third period once the queue kept growing at the
lowest limit. The queue then drained from 125 to 0 periods, but the limit ended, the probes returned, and the cycle repeated every 0.6 s with 10 packets a second. The probes' own rate needs a controller, which the
fallback already is; the next attempt should let it act by default, in steps. [A later fix](bugs/probes-fill-underlay.md) keeps the spacing until the limit ends.
