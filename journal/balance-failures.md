# The last failures of `balance`

All figures are **simulated**. P is the probe period.

## Problem
Five of 10,000 sweep seeds failed just after a backlog ended, one at 90% beside delayed links, and most runs that fall back from 1 ms probes under load.

The verdict samples one packet in 64, so it misses many violations. With `wire_sample_interval=1`, 4 of 2,500 seeds failed, and 6% of those with elephants, 2:1 oversubscription and an asymmetric fault.
Unless stated, figures here sample every packet. The *hard seeds* are 65 such failures; of the first 44, 38 also failed with another seed for the simulator.

## When a backlog ends
Counting each rack pair's packets on each link showed one picture. Traffic X is confined to link A by a fault. Traffic Y can use A and B, and both are full. Y ends 30 to 49 P into a window, X keeps A full, and B
averages under 50%. Copies that were still queued mattered in only one of the five seeds; in the others Y was still choosing A. Three mechanisms kept more of Y on A than fairness needs:

| Mechanism | Change | Hard seeds that fail |
|---|---|---|
| Probes ended at a load of 1.75, so a queue of 40 P looked like any other long one. Slow channels give no round trips either | The top levels are 1.2, 1.75 and 4 | 53, with the third change. By itself it halves the resent bytes |
| The queue's gain fell below 16 flowlets in an interval. That was meant for whole flowlets, but an elephant at 2 Mbit/s has two packets | A piece of an elephant counts as four | 33, with both others. Counting it as 16 gained nothing on fresh seeds |
| The first packets to an idle rack, mostly completion notices, followed old shares and credits onto a full link beside an empty one | Four flowlets avoid such paths | 41 without it, and 35 with it for one flowlet |

Of 800 fresh seeds of that kind, 59 failed before and 33 after. The last flow ends at 9.20 s instead of 9.27 in the mean, and 0.09% is resent instead of 0.18%.

### What failed
On 400 fresh seeds, of which 21 failed. Several options had looked good on the hard seeds, because any change moves failures to other seeds.

| Option | Failures | Why not |
|---|---|---|
| Once its hosts stop sending, a rack leaves its minor hops while they are over 86% full; over 95% | 19; 15 | The last flow ends later. It fixed 30 of 44 hard seeds |
| A rack always leaves a full hop whose multiplier is under 0.4 | 48 of the 800, against 33 | The asymmetric step rose from 1.08 to 1.14, and to 1.30 at worst |
| Round trips of single packets, kept over several intervals | 18 | The wider levels gain more, without state |
| That with the higher gain, and confined channels tolerate a longer queue; a much longer one | 13; 17, against about 17 | The last flow ends later |
| Instead, a channel that is about to end yields to those that remain | 11 | Not adopted: the last 50 P of any medium flow would yield to elephants, down to a twentieth of its rate |
| No leak of the multiplier toward a full path | 35 hard seeds, against 33 | No gain |

### What remains needs foresight
In most remaining seeds, Y's part of A is its fair share. One packet is enough to show the limit. Two racks are each cut down to one plane, and backlogged into a third, whose two downlinks are both full.
A fourth rack sends it one packet, and 35 P later one backlog ends. Two runs that differ only in which backlog is the longer give `pass` and `fail`, and the other choice of plane would exchange them.
Only holding that packet, or throttling the links, passes both.

One seed in the 2,500 (4101268) does fail by a queued copy: a link is slowed tenfold, and its first burst may wait for twice `queue_timeout`, which is longer than the 50 P that the promise allows. That is unchanged.

## Beside delayed links
| Seeds | Mechanism | Change |
|---|---|---|
| 4101459 | An aggregation switch sent its overflow over a slow link. The ToR took those round trips for a queue, and kept its other uplink at 100% | Beside a full path, the multiplier ignores the queue of one that is not full |
| 2008001, 107874 | That switch holds its fast link at 84%, and so often advertised the level 87.5%, which reaches to 90.6% on the ToR's other paths | While its slow hops have room, it advertises 81% |
| 4722368, 4742757 | A full downlink gave all paths to its rack one load, so the slow hop got nothing while the fast links before it were at 98% | Behind a standing queue, slow hops get their share |

Thirteen seeds that had failed or come close, three runs each, with the cold limit raised to 55%:

| With the first change, and | Failing runs |
|---|---|
| Nothing | 20 |
| The second | 12 |
| The third | 5 |
| **Both** | 0 |
| The second, and a weight that falls more slowly | 7 to 13 |

Ignoring those queues even when no path is full raised a returning spine's deviation from 2.7 to 3.4%. Seed 2004801 already passed, and so did 700 fresh seeds with lossy links.

## After a fallback
Two pods of `reference` on 34 machines, with 1 ms probes that can fall back to 24 ms. A mesh at 70% and a permutation at 55% ran for 3 s, with two seeds each.
The queues that cause a fallback made some hops slow, and both the delay levels and the weight then took hundreds of configured periods to recover.

| Violations in four runs | Delays of 6 to 10 ms | 20,000 datagrams a second | Stalls of up to 126 ms |
|---|---|---|---|
| Before | 129 | 4,478 | 53 |
| **No slow hops in a fallback** | 2 | 59 | 39 |

That change alone took the middle column from 880 to 47 on an earlier build. Using degraded and overdue hops as well changed nothing. Five of the six permutations still fail: in the first 0.3 s, while the fallback begins, or
behind stalls that are as long as a window. The price is that a link with a real delay gets its full share during a fallback.

In the test of this case, 6 of 20 seeds fail. With `share_gain=0.01`, 2 do, so stale feedback is only a part of the cause. Splitting every flow leaves 8, and pieces of one packet 6.

## The sweep
Of 10,000 fresh seeds from 5,000,000, with the default sampling, **two fail** on commit 2aa44d8. Twenty-one more timed out while the sweep was suspended, and passed when repeated.

| Seed | On the hot link in the window |
|---|---|
| 5003549 | Y fills its own uplink, and has a third of the other. It ends 40 P into the window, and two confined flows keep that link full |
| 5006440 | Y fills both of its paths, each with a slowed link, and ends 48 P into the window. Another flow then fills one of them |

Of the earlier failures, only 20940 remains.

## Cost
| `bench/tail_latency.py` on `small`: median, worst | Seeds | Before | After |
|---|---|---|---|
| Asymmetric step / bound | 32 | 1.079, 1.177 | 1.079, 1.188 |
| Delayed link / cut link | 4 | 1.080, 1.124 | 1.076, 1.099 |
| A spine returns: deviation after 30 P, % | 4 | 2.7, 2.8 | 2.8, 2.9 |

The instructions for each packet are the same: 25,608 and 25,605.
