# Control by each path's own round trip

Figures are **simulated** unless they say *real*. P is the probe period. The *fat tree* has 128 hosts, 100 Gbit/s, 1 µs links, 4,086-byte payloads and 1 ms probes, so P is about 100 round trips.
Its figures are a step's time over its bound.

## Problem

The presets have a P near their round trip, and every timer had been tuned there. Away from that point:

| Case | Result | Cause |
|---|---|---|
| A link is cut during a step on the fat tree | 9.99 | The reorder window was 1.5 P, and the first request came after P |
| The fat tree, oversubscribed 4:1 | 2.19 | The hops' probes report a new load up to P apart, and the hop with the older one looks idle |
| One flow at 25 Gbit/s, one of four uplinks loses 1% | Slowdown 1.8 to 2.2; 1.03 if it is cut | Each loss stopped the channel for most of 1.5 P |
| An idle rack behind a 5 ms link | Other racks' small flows took 30 ms instead of 0.7 | Every link's queue target was half the round trip of the longest path |

## Queue targets

| Option | Outcome |
|---|---|
| Each channel judges an absolute delay by its own round trip | Not built. A long channel would hold a shared queue at its own target, and the short ones would get a fiftieth of the line rate |
| The median path of the fabric | Not built. Two sites of equal size have no such path |
| **Each link has a target: half the round trip of the longest path if all its links were like this one** | 0.22 ms for the small flows. A regular fabric keeps its old value, and the wire format is the same |

The window's step is divided by its loop gain, which depends on the bottleneck's target. The channel infers that from its time in queues over the reported relative delay.

A switch's own estimate is that of its fastest link. A rack's first answer replaces it, within the longest path's round trip, and sizes the first window. The longest path now only sizes buffers and the waits before packets are held or given up.

## Loss timers

The reorder window starts at half the path's round trip without queues, and one spike can raise it to four round trips. P remains only in upper bounds, which the failover promise needs. From that start, a window decayed between spikes of 50 round trips
and never outlasted them, so in a series it now grows from its size in the previous spike. A late switch still causes no storm, because its lateness is part of the measured round trip, and marked reports delay retransmissions by 5 P as before.

The longest pacing pause first became 128 round trips instead of 100 P. Where the round trip is longer than P, that stopped an overloaded flow for 346 P, so it is now 100 of the shorter of the two.

A prototype measured the parts on the fat tree with a cut, and on `small` with a spine killed in a step of 42.5 ms (median and worst of 20 seeds):

| Change, each alone | Cut | `small`, ms |
|---|---|---|
| None | 9.99 | 47.9, 72.6 |
| Loss timers start at one round trip | **1.38** | 47.8, 73.3 |
| A link whose data gets no answer is overdue | 9.83 | 47.4, 71.3 |
| An overdue hop loses its capacity at once | 9.98 | 46.6, **48.1** |
| The first two | **1.17** | 47.3, 50.6 |

## Answers

The prototype armed a timer at both ends of each link. That is two more wake-ups for each hop of a lone packet. Now the receiver answers only in a batch that has brought data, after four records and an interval without output, and the sender
expects an answer only to records that must have caused one. The answer wakes nobody. The cut gives 1.17, as with the timers. Answers are off where four intervals reach P, as on `reference`, and on a congested network between machines.

A local neighbor's exit is seen by pidfd, and has the same effect as a missing answer. It changes no grade, so a wrong process id could only cost time. `watch_neighbors: false` and the simulator test failover without it.

## Capacities and loads between probes

The prototype sent capacities as urgent blocks. Those share their credit with the flags, whose withdrawal the failover promise needs, so they now come from the loads' token bucket, only sooner.
On a congested network between machines with P under the round trip, early capacities only added datagrams, so they need a P above the round trip.

| Against stale loads | Oversubscribed | 1/16 of the spine links at 25% |
|---|---|---|
| Nothing | 2.23 | 1.194 |
| A lower gain for stale utilization | 1.10 | |
| Above 1.3 round trips, the ingress ToR takes every hop as full (commit bcefb893) | 1.041 | 1.184 |
| **A changed load above 50% is advertised in the next load interval** | 1.041 | 1.154 |
| Both | 1.040 | 1.149 |
| Probes every 16 µs, for comparison (8 other seeds, which gave 1.198) | | 1.148 |

The second rule helps the aggregation switches too, which have no round trips of their own, so the first was removed. An early probe pays 64 bytes for its headers from the same 2% of the link.

## Classes

Round trips, the reorder window, the request budget and the shares are kept for each class, and created at its first use. Probes carry one load, the total. A class ignores it where lower classes are over a quarter of the traffic on its hops,
and follows its own queues and round trips; the lower classes then balance the links. Beside a slow hop they [cannot](bugs/unequal-delays-leave-a-link-full.md), so every class follows the probes there. A load for each class in the probes would triple their bytes, and was not built.

## Gray machines

Four pods at 80% load, with 10 Mbit/s links and 10 ms probes. Two of eight spines fail. Cells are the p99 of small flows, in ms.

| The two spines | Before | After |
|---|---|---|
| Stay paused | 27 | 12 |
| Run for 60 ms in 300 | 121 | 15 |
| Run for 20 ms in 100 | 90 | 15 |
| Lose 5% | 46 | 34 |

The second column includes turns for each pod and the priority of short flowlets, which are the gain in the first row. Two causes made a gray machine worse than a dead one:

- Each return was trusted after 3 P, so each pause took a full share of the packets. It was also found late, since every outage widens the margin of the next. A link that was up for under 32 P, and then down for longer, is now *flapping*: degraded, and as if full, for twice its last uptime and 10 P.
- A degraded hop got its whole share once the others averaged 78%. It is now a slow hop, and gets only what would raise them above 84%.

The first version also took a switch that runs only for instants as flapping. With all spines like that, 4 of 12 seeds had a gap of three pauses instead of 1 of 12.
It also counted any two outages within 32 P, which a link that loses 25% has by chance, and that broke the balance promise.

A lossy link cannot be left altogether: the balance promise requires it once the others pass 90%, which they do in the last row.

On *real* processes the first gray case still delayed packets by 137 to 150 ms, against 17 to 21 ms with the spines left paused. Three guesses each changed nothing: that jitter hides the flapping, that it turns the other rules off,
and that a standing queue admits the flapping hop. The last was right, but its fix left the weight that the queue had already earned. A trace of every record at every switch showed a cycle:

1. The ToRs learned of a plane's lost capacity only when the link went down, after 5 P, because an overdue hop kept its capacity wherever P is under the round trip. The plane's other spine built a queue.
2. One pod of the permutation was at 95% without the two spines, so that queue stood for seconds. It raised the flapping hop's weight to 0.5, which then fell by 0.01 in each of the 6 periods of a return.
3. The queue also widened the reorder window to 60 to 100 ms. Each pause took about 30 packets for that pod, they waited for the window, and their channels' backlogs renewed the queue.

The simulation had no such pod. With one (4 seeds of a permutation, machine model), the longest delay from the fourth pause on is 89 ms, against 43 ms. *Real*, 4 cores, the longest delay in ms of two or three runs:

| Change | First three pauses | From the fourth on | Simulated, worst seed |
|---|---|---|---|
| None | 144 to 220 | 142 to 151 | 89 |
| **A flapping link reports the highest load**, so no queue gives it a weight | 125 to 151 | 47 to 53 | 48 |
| **... and an overdue hop loses its capacity at any P** | 89 to 95 | 28 to 46 | 48 |
| ... and no time in queues counts as lag (not kept: within the noise) | 73 to 154 | 26 to 60 | 41 |
| The spines stay paused | 57 | 20 to 21 | 43 |

A returning hop also took a full share until the period ended and the route ranked it: 86 packets in the ten returns of `SwitchThatIsMostlyPausedGetsNoShareBesideAFullOne`. The second pause still costs more than the first, since one outage does not show that a link flaps.

## A saturated network between machines

The guess was that timers of each path would raise its goodput. They changed nothing: 84% of the limit in 8 seeds, with the old reorder window as with the new. The cause was the drain that began whenever the delay was one period above its target,
which the controller's own overshoot reaches.

| 16 seeds | Mean | Worst |
|---|---|---|
| Before | 82.9% | 76% |
| **A drain begins at two periods above the target** | 86.2% | 83% |
| At three | 86.8% | 80% |
| At two, and half as many routine drains | 85.1% | 80% |

## Result

Commit e4cfb075 against the best configuration of the Ultra Ethernet simulator (uet-htsim 65ea315) for each row, at real values. Suvi has three unused seeds with 128 hosts and one with 1,024; the peer's figures were recorded earlier, on other seeds.
Suvi has deep buffers and delivers in order, while the peer trims packets and delivers unordered.

| Case | 128 hosts: before | Suvi | Peer | 1,024 hosts: Suvi | Peer |
|---|---|---|---|---|---|
| Permutation, 0.25 BDP | 1.235 | 1.154 | 1.234 | 1.225 | 1.308 |
| 1 BDP | 1.198 | 1.135 | 1.228 | 1.196 | 1.385 |
| 4 BDP | 1.103 | 1.079 | 1.181 | 1.119 | 1.246 |
| 16 BDP | 1.055 | 1.053 | 1.128 | 1.057 | 1.140 |
| Incast of 32 | 1.012 | 1.012 | 1.027 | 1.012 | 1.026 |
| All-to-all | 1.100 | 1.074 | 1.295 | 1.092 | 1.311 |
| Storage at 80%, p99 under 32 KB | 7.43 | 4.04 | 5.22 | | |
| Larger flows | 8.93 | 8.58 | 10.62 | | |
| Oversubscribed 4:1 | 2.192 | 1.038 | 1.130 | 1.043 | 1.132 |
| 1/16 of the spine links at 25% | 1.197 | 1.137 | 1.214 | 1.131 | 1.189 |
| A link is cut | 9.994 | 1.161 | 1.329 | 1.161 | 1.488 |
| Geometric mean of the excess over the bound, relative to the peer's | 1.23 | **0.49** | | **0.45** | |

Before the priority of sparse records was bounded, the small flows' p99 was 3.29 and the mean 0.46.

Of 113 seeds of the campaign's overload variant, 4 failed before these changes and **10** on f06df21f, which has other changes too. Those that were read had a link failure at three times the capacity. The cause was not isolated.
