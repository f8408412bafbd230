# Balancing by round trips

Figures are **simulated** unless they say otherwise, and are a step's time over its bound, as mean / worst
over seeds. Besides `small`, three shapes kept the constants from fitting one ratio of probe period to
round trip: *coarse* is `small` with 10 ms probes and 2 ms batches, *fast* is four pods of `medium` at
1 Gbit/s with 1 ms probes, and *slow* is three pods of `reference`.

## Problem
Three results on `small` missed their targets (real processes).

| Row | Result | Target |
|---|---|---|
| Asymmetric permutation, worst of three seeds | 1.30; a linear program gives 1.05 | 1.20 |
| The same with 10x staler probes, over the normal step | 1.11 to 1.18 | 1.10 |
| 2:1 oversubscribed all-to-all | Up to 1.17, with 0.3 to 1.2% resent | 1.10, 0.1% |

In the worst seed, the rack that needs a slow link had 16% of its uplink toward it in use, and 24% at the
end of the step. The other racks' links were full too, so the only signal was a difference in queue delay
of about 2 ms. Probes hide that three times: a level is 2.5 to 10 ms wide above full load, a path reports
only its worst link, and a neighbor reports only its best path. And flows between one pair of pods took
589 to 686 ms, so half of the miss was unfair windows.

The all-to-all discarded nothing: every retransmission arrived as a duplicate, behind differences in
path delay of up to 90 ms. A full transit queue, which shrinks no window, played no part.

## Each option by itself
Against the code before, on twelve asymmetric seeds.

| Option | Asymmetric |
|---|---|
| Before | 1.157 / 1.305 |
| Finer load levels above full load | 1.156 / 1.306 |
| Advertise the mean path's load instead of the best path's | 1.157 / 1.300 |
| Add up the queues along a path instead of taking the worst | 1.143 / 1.265 |
| Count a link with a standing queue as fully utilized at once | 1.142 / 1.280 |
| Seven times the weight on the local queue | 1.149 / 1.287 |
| Twice the multiplier's gain on queues; on utilization | 1.162 / 1.308; 1.151 / 1.292 |
| **Size the window by the packets' mean round trip** | 1.141 / 1.267 |
| The same, with a rate that falls by 10% for each `queue_target`; by 40% (before: 20%) | 1.139 / 1.254; 1.155 / 1.297 |
| **Compare hops by the round trips of their packets** | 1.122 / 1.235 |

Better probes were the first guess. Once round trips were in use, the first four rows changed the mean by
0.003 or less, so probes are as they were. The ingress ToR already knows each packet's uplink and send
time, so round trips need nothing on the wire. With 10x staler probes the asymmetric step was 1.281 / 1.482;
less smoothing of utilization gave 1.264, updating the shares every 1.5 round trips 1.235, and round
trips on top of that 1.124 / 1.241.

The old window used a round trip midway between the fastest path and the slowest, which gave more to
channels whose paths differ more. Little's law needs the mean.

## Oscillation
Almost every later failure was a gain that suited a short loop and met a long one.

| Loop | Symptom | Cure | Before, after |
|---|---|---|---|
| Shares, with standing queues | Round trips alone made the oversubscribed all-to-all far worse | Gains fall once 2.5 measured round trips exceed the horizon | 1.59, 1.04 |
| Window, where the law is steep | At 48 channels for each link the loop gain is about 8, and the step was a fixed quarter | Divide the step by 1 + loop gain | 1.40, 1.045 (with the new law) |
| Window that is not in use | An initial window of 59 packets took many round trips to reach the 2 in flight | Cut it at once to what is in flight, or 1.5 times the law's value | By itself 1.089, 1.073; 1.8%, 0.55% resent |
| Multiplier, with whole flowlets | A slow channel's flowlet lasts dozens of milliseconds, so traffic follows the shares late | Less gain below 16 new flowlets in an interval | Asymmetric all-to-all 1.17, 1.08; 1.9%, 0.17% resent |

Moving the window in the logarithm instead gave 1.5 to 2.0 by itself. Starting a new channel with its
rack's last window changed nothing. Retry timers that were armed before the queues grew caused the last
retransmissions; checking the current round trip when one expires took an oversubscribed all-to-all on
`medium` from 0.28% to 0.06%. Also waiting while the rack's earlier packets still arrive gave under 0.02%,
and was not worth its state.

## The law's shape
A flat law is fairer, because noise in the delay changes the rate less, and it lets queues differ enough to
steer the shares. Many channels need a steep one. The law is now flat to 4.25 `queue_target` and steep after.
An evolution strategy over 21 constants (5 generations of 80, 15 cases on all four shapes) found a flat
optimum, about 0.3% better than its starting point. Removing one part at a time from that, on unused seeds:

| Without | Asymmetric, 12 seeds | Stale, 6 | Fast, asymmetric | Coarse, oversubscribed all-to-all |
|---|---|---|---|---|
| Everything (before) | 1.137 | 1.255 | 1.189 | 1.193, 2.7% resent |
| Nothing | 1.085 | 1.077 | 1.131 | 1.045 |
| Round trips for hops | 1.106 | 1.187 | 1.172 | 1.081, 0.3% |
| The mean round trip | 1.093 | 1.089 | 1.148 | 1.043 |
| The flat law | 1.100 | 1.095 | 1.141 | 1.045 |
| The normalized window step | 1.092 | 1.078 | 1.137 | 1.051 |
| Cutting unused windows | 1.085 | 1.077 | 1.137 | 1.049, 1.6% |
| Updates between probes | 1.085 | 1.181 | 1.131 | 1.045 |
| Counting a probe's queue only once | 1.085 | 1.106 | 1.131 | 1.045 |

An exact window holds a lone flow back by part of an acknowledgment's delay: a unit test saw 3 ms. The
rate without any queue is therefore twice the line rate; 1.1 and 1.2 times were not enough.

## Long links
A round trip also contains the links' own delays. Unbounded, it kept traffic off an uplink with 10 ms of
delay until the other was 91% full, which breaks the balance promise; a test now has that case. Using
round trips only above 90% load made bursts worse (8.9% from the fair share, against 5.4%), because smoothed
utilization lags a burst. They now always count, but by at most 4% of the horizon while a path is light.

## Herding
The new weights left bursts in every period at the limit of 10%. Largest deviation of a spine in percent,
eight seeds; for the returning spine, which carries small flows, the peak on three or four.

| Option | Bursts every period | Every 30 periods | A spine returns |
|---|---|---|---|
| None | 8.6 / 9.4 | 5.4 / 8.1 | 11.0 / 12.7 |
| A local queue term four times as large | 7.8 / 9.0 | 8.6 / 12.4 | 15.0 / 16.3 |
| Clear the credits after an idle gap | 8.1 / 8.8 | 3.1 / 4.2 | 10.8 / 11.6 |
| **A whole flowlet reserves 6 packets of its port** | 7.1 / 7.9 | 3.4 / 5.0 | 8.5 / 9.0 |

Changing a constant by 0.5% moves these by up to 1 in the mean and 2 in the worst seed. That noise had hidden
the reservation before, when it was tried on one seed at a flowlet's full size; 20 packets is indeed worse
than none. Resetting the multipliers when a rack's capacity changes took the returning spine from 13.8 / 16.5
to 11.9 / 13.2 by itself (real processes at a quarter of the speed, 16 to 20 runs each; 16.0 / 18.9 before).

## Not adopted
Momentum, or more gain while the error keeps its sign, speeds up the slow exchange between racks. The best
of 14 variants took eight hard seeds from 1.171 to 1.158. All of them cost one or two more values for each rack and
hop, and all made the asymmetric all-to-all worse (1.08 to between 1.10 and 1.15).

## Result
On 100 unused seeds, the asymmetric step's median went from 1.130 to 1.076, and the seeds above 1.20 from 15
to 6. In those six the linear program's optimum is already 1.14 to 1.23 times the bound, before 3% of
headers, and the step is 1.04 to 1.10 times that optimum.

`share_gain` keeps its default: 0.125, 0.25, 0.5 and 1 give 1.167, 1.139, 1.167 and 1.239 on three asymmetric
seeds. `congestion_control=dctcp` gives 1.390 there, and `elephant_flowlet_packets=4` gives 1.159.

In a profile of a simulated swing on eight pods of `reference`, the new estimate is 0.4% of all CPU. It
ignores acknowledgments of a single packet, which would each cost a cache miss. That costs little: a 4:1
oversubscribed all-to-all takes 1.07 instead of 1.05.

Still missed: a 383-to-1 incast on *slow* resends 6% of its bytes, as it did before, and an oversubscribed
all-to-all there takes 1.10 and resends 0.13% (1.17 and 2.5% before).

### Larger shapes
Commit c44f874, three seeds each, with `bench/tail_latency.py`.

| Shape | Permutation | Over `ecmp`, `hula` | Asymmetric | Herding: peak, settled |
|---|---|---|---|---|
| `reference` at 1 Gbit/s with 1 ms probes, simulated | 1.037 to 1.038 | 4.9 to 5.9 each | 1.080 to 1.085 | 5.6%, 4.3% |
| `medium`, real processes at an eighth of the speed | 1.036 to 1.039 | 3.9 to 4.4 | | 6.0%, 5.6% |

The earlier 1.103 on `reference` came from a step of 20 round trips; these have 130.

### Real processes at full speed
`small` on 24 cores, commit 722fc76. The asymmetric step took 1.113, 1.141 and 1.186 times its bound, and
at most 1.017 times longer with stale probes. Collectives alternated with commit 950a1bf, six or seven runs
each, while the host withheld 0.4 to 4.4 s of CPU time in each run:

| | 950a1bf | 722fc76 |
|---|---|---|
| Permutation | 1.043 to 1.066 | 1.046 to 1.065, and **1.104** in the run that lost the most CPU time |
| All-reduce | 1.046 to 1.085 | 1.043 to 1.081 |
| All-to-all | 1.067 to **1.165** | 1.029 to 1.079 |
| Oversubscribed all-to-all | 1.068 to **1.218**, 0.05 to **3.2%** resent | 1.044 to 1.048, under 0.001% |

A set of three seeds just before these was worse, with no record of the host's load: permutation up to
**1.142**, all-to-all **1.173** with **0.7%** resent, oversubscribed all-to-all **1.390** with **2.6%**, and one
spine **11.6%** off its share under bursts every 30 periods. Stalls of the machine are the likely cause.
