# A budget for control traffic

P is the probe period, and H is `hold_timeout`. Real processes ran on three cores of a busy virtual machine with Linux 7.3, once each unless a cell has several figures.

## The problem
Control work had budgets by elapsed time and by the emulated link rate. Neither says what the machine or the underlay has, so a shortage made control work take all that was left:

| Shortage | What took the resource | Delivered |
|---|---|---|
| [A CPU quota](bugs/heartbeats-take-cpu-quota.md) | Heartbeat threads, 90% | Nothing |
| [250 ToRs on a core](bugs/many-racks-starve-aggs.md) | The ToRs, 99% | Under 1% |
| [A slow underlay, and a dead machine or a partition](bugs/heartbeats-fill-slow-underlay.md) | Streams of heartbeats, and then probes | Nothing |

## CPU time
`medium` with P = 100 ms gets 30% of the CPU time that it uses when idle, and its hosts send 3,840 packets in 30 s. *Credit* is the CPU time for which the thread may preempt.

| Option | Heartbeats' part of the CPU time | Received | A flow's longest gap, s |
|---|---|---|---|
| 0.4.0, without heartbeats | 0 | 3,870; 3,753 | 3.3; 2.1 |
| 0.5.0: credit of 10 ms, from elapsed time and half of the batches' CPU time. Beyond it, equal weight | 77% | 2,302 | 23 |
| No credit from elapsed time | 70% | 1,949 | 32 |
| ... and a credit of 1 ms | 57% | 2,358 | 23 |
| ... and beyond it a quarter of the weight, and of the batches' time | 33 to 34% | 3,632 to 3,702 | 12 to 19 |
| ... a ninth of the weight | 23% | 3,810 | 12 |
| ... nice 19, and no new credit | 5% | 4,168 | 9.8 |
| Beyond the credit, one ordinary run in each second | 20% | 3,852 to 4,016 | 8.8 to 11 |
| No heartbeat at all | 0 | 3,878; 3,806 | 4.4; 3.0 |
| **Suspension** | 10 to 11% | 3,992 to 4,152 | 7.5 to 10.8, all at the start |

**The wrong guess was that a smaller share would do,** and that the kernel could enforce it by weights. Too few heartbeats keep no link up. They also do harm, by reading of `LinkMonitor`: a link that has had one counts as late, and its switch then no longer excuses its own stall. With a fifth of the CPU time for them, 7,900 link ends went down, and without them 1,500 to 3,200.

So `HeartbeatBudget` is all or nothing. Its credit is 32 periods of heartbeats, after which the neighbors avoid a starved switch anyway. The batches earn it with half of their CPU time, and by being on time. The second keeps the stream to a dead neighbor going on an idle switch, where it can cost more than the batches. Without credit, the switch behaves as in 0.4.0, and its thread runs four times in each H, only for the streams. Suspended heartbeats are charged what they would have cost. Otherwise they would return whenever the credit was full, and stop delivery again.

That a thread beyond its budget should wait was [tried before](heartbeat.md#wrong-guesses), and took links down. That version ran whenever it had earned a little, which is the row with one run in each second.

**Cost:** a switch that gets almost no CPU time for over 32 P loses its links between its batches, as in 0.4.0. Its streams then have at most 512 copies in each H instead of 2,048.

## Weights
2 pods of 252 ToRs with 2 aggs each, on 2 cores, with P = 135 ms. A busy loop takes half of each core after 4 s; until then 60,000 packets arrive in a second. All rows have the suspension.

| Nice: ToR, spine (aggs 0) | Cores: ToRs, their heartbeats, aggs | Packets a second, after 30 s |
|---|---|---|
| 3, 3: as in 0.5.0 | 0.55, 0.27, 0.02 | 408 |
| 11, 2: the square root of the rate, without its limit | 0.55, 0.15, 0.09 | 751 |
| 19, 19: by ports alone | 0.37, 0.19, 0.25 | 460. A spine has two fast links, and ran no batch for 13 s |
| **19, 2** | 0.37, 0.19, 0.25 | 29,266 |

A switch has two kinds of work: packets, by its ports' rate, and probes and system calls, by their number. Its weight now follows the larger one, each relative to the busiest switch, which gives 19 and 3 here. The [square root](scheduler-weights.md#the-square-root) was a fit to the reference preset, whose ToRs have half of a spine's ports. They keep nice 3, and its aggs get 1 instead of 2, which is nearer to their measured 1.5 times a ToR's CPU time.

## The underlay
A silent link gives no feedback, and 2,048 copies in each H are what tells a loss of 99% from a cut. Loss ranks above delay, so a stream keeps its rate until there is a sign of a queue:

- Another link of the switch measures a one-way queue of over 2 P twice in a row. `SendRate` keeps data below that.
- The link's own socket has over 4 KB waiting in the machine. That also works when all remote neighbors are silent.

The stream then has one copy in each period, like the probes that the underlay has carried before, and doubles in each H/4. Not built: a lower rate after the link's removal, which would hide a very lossy repair and leave the first H as it was; and the highest rate that the link has carried, which on an idle link weakens the promise without any shortage.

Probes keep a full queue full, whatever has filled it: links flap, and each change sends more probes. **Simulated**, with P = 1 ms. *Recovery* is the time until delivery resumes after the queues of 250 P have filled, if the load takes 70% of the underlay. *Too slow* is an underlay that carries 75% of the probes, without a fallback; 83 packets a second is the target.

| All probes of a link wait up to 2.5 P | Recovery, s | Too slow: packets a second; round trip, P | Other tests |
|---|---|---|---|
| Only beside waiting data (0.5.0) | 1.4 to 1.6 | 4; 250 | |
| ... or for twice the queue's delay less P | 0.4 to 0.6 | 1; 6 | The fallback never begins, and a saturated underlay carries less |
| ... or while the queue exceeds 2 P | 0.4 to 0.6 | 0; 8 | Pass |
| ... and for 16 more probes | 0.4 to 0.6 | 40; 2 to 5 | Flows start 12% later after a fallback |
| ... and for 64 more | 0.4 to 0.6 | **120**; 2 to 4 | The fallback never begins, links are silent for 65% of the time, and `failover` fails |
| ... or while the queue exceeds 5 P | 0.4 to 0.6 | 0; 10 to 23 | Pass |
| **... or while it exceeds 10 P** | Under 0.83 | | Pass |

Any lower threshold can hold the round trip under the 10 P at which the fallback begins, and still leave data nothing. At 10 P no failover deadline applies.

## What is left
Probes that alone exceed the underlay still stop delivery where no fallback is permitted.
