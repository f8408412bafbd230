# Work that lateness adds

P is the probe period and I the batch interval; on `reference`, P = 2 I. Heartbeats have [their own entry](heartbeat.md).

## Problem

Near the cores' capacity the fabric did more work for each packet, and that made it later still. On 32 Zen 3 cores a step took 2.0 times its bound at 28 µs and 0.53 datagrams a packet. With P = 100 ms and I = 50 ms the same step took 1.24 times, at 15 to 18 µs.

## How it was measured

Figures are from real processes unless they say otherwise. Those for Zen 3 are three runs of `bench/main_job.py` on 32 quiet cores. The others are from 4 cores of a shared Zen 5 machine, with `--slowdown`, where equal runs differed by a factor of up to 2.
So one build had a switch for each variant, and a script changed them every 1 to 4 s during a steady permutation. It also timed a fixed loop of socket calls on each core, and divided the CPU time by that. Those *scaled* µs repeat within about 5%. The switches were a few lines each, without a commit.

## What each change gains by itself

| Change | Gain |
|---|---|
| [No `sock_diag` query at a port's first blocked write](bugs/blocked-ports-walk-all-sockets.md) | 1.3 of 19 µs in a saturated step |
| None directly after a long batch | 1.0 µs in the profile of a backlog; 0.05 in a later one. The slowdown exaggerates it |
| The long cycle | Unsaturated and forced: 10.2 to 7.5 to 7.8 scaled µs. One pair of saturated steps: 2.17 to 1.36 times the bound |
| A shorter port limit in that cycle | Goodput +7 to +20%, and 7.8 to 6.9 scaled µs. Zen 3: steps of 1.36 to 1.57 became 1.41 to 1.44 |
| An idle port starts with a round trip's packets | The median flow 1.06 to 1.03 s, which is within the noise. A third of the ToRs had begun those steps as overloaded |
| Host sockets for two cycles instead of two intervals | Steps of 1.21 to 1.39 instead of 1.23 to 1.52, in six pairs; on Zen 3, with one more interval read ahead, 1.38 instead of 1.42. Both are near the noise. A step's last flows went to single ToRs that had stalled: a write that blocks forfeits the link time of the whole backlog |
| The long cycle from a mean delay of I / 4, not I / 3 | Not measured. I / 6 gave the same steps on Zen 3, at 19.5 µs instead of 20 |

With the cycle, the limit and I / 6, an 8 s swing on Zen 3 took 16.7 to 18.0 µs a packet and resent 0.001%, with 98.8% on schedule. At 6.5 Mbit/s it had 83 to 96%, so **that rate does not hold**.

## The long cycle

Datagrams and wake-ups cost the same in each interval, however little a saturated fabric delivers. Lateness should stretch the interval, and in the simulator's round-robin cores it does. But Linux shares a core by weight, so the tier with the most work for its weight takes all the lateness:
ToRs ran once in 2.2 intervals, while the other tiers still sent on every link in each one. [Earlier attempts](saturated-swing.md#longer-intervals-under-saturation) slowed one tier, or each switch by its own lateness, and gave up the tiers' order.

`LongCycleControl` moves all tiers to one cycle of 2 I, and keeps that order. A probe flag carries the request. P and all timeouts stay as they are. Layouts, forced on unsaturated cores:

| Layout | Scaled µs | Packets in custody for each host |
|---|---|---|
| The short cycle, without phases at this load | 10.2 | 110 |
| **Each ToR once, spread over the first half; the other tiers in order in the second** | 7.8 | 119 |
| All ToRs at the same time | 7.5 | 122 |
| The aggregation switches only once too | 6.9 | 150 |
| Every switch once, at a random time | 9.1; one of its two samples was disturbed | 146 |

ToRs that wake together are late by a quarter of an interval on half-idle cores, which would hide a real shortage. A single batch of the aggregation switches adds a cycle in each direction, about 6% of a step; as a fallback for late ones only, it gained nothing.

**Only links of up to 32 KB an interval take it.** With 72 KB, `bench/overload_curve.py` at 22.5 Mbit/s carried 312 to 359 MB/s against 400 to 460, in one run each. A **simulated** step with 60 KB and stock sockets resent 20,000 packets instead of 1,000.
At 10 Mbit/s and four times the capacity, it carried 238 and 298 MB/s against 252 and 213.

**A ToR reads three intervals ahead** instead of two, or each late wake-up would leave its hosts' links idle. Four gained 2 to 8%, near the noise, and let a late ToR's batches grow.

**Entering and leaving.** The long cycle ends the lateness that caused it, so a switch returns when its traffic has fallen by a quarter, or tries after 256 intervals. A threshold of I / 6 put a third of the ToRs into the long cycle on cores that were half idle.
At a step's start the delays exceed I anyway, and the time goes into getting two samples. Probes that carry a new request at once were written, and dropped without a measurement: the other tiers already followed within an interval of the ToRs.

**Cost.** Forced on idle cores, a step takes 1.16 to 1.19 times its bound instead of 1.12. **Simulated** at 90% load, a flow's last packet and its notice take 8 intervals, against 2.7 with phases and 4.7 on cores that the short cycle just fills. So small flows are slower there, and stay so for up to 256 intervals after a shortage at constant load.
In that simulation the slowest of five failovers took 2.2 to 2.3 P, against 2.1 on idle cores and 3.2 to 4.2 on full ones. Forced on 200 campaign seeds with intervals under 1 ms, it broke only two bounds on the delay between classes.

## The flight

The long cycle alone was bistable. After any backlog, each host kept 250 packets in custody instead of 115, and a packet cost 10 to 13 scaled µs instead of 8. The ports' limit allowed the service of 30 intervals, [so that batches could grow](overload-service-limits.md).
But a batch of one period has nothing more to gain: the rest became heartbeats, suspicions and page faults. Seven samples each, on 4 pods; the error is about 4%:

| The limit, in intervals of service | Goodput | Scaled µs | Of those, heartbeats | Suspicions in an interval |
|---|---|---|---|---|
| 30 | 1 | 7.8 | 0.45 | 13.7 |
| 10.5 | 1.01 | 7.5 | 0.44 | 10.6 |
| 7.5 | 1.07; 1.21 in another series | 7.0 | 0.25 | 4.7 |
| 7.5, and 15 while nothing is late | 1.07 | 7.3 | 0.30 | 6.5 |
| **4.5, and 13.5 while nothing is late** | 1.12 | 6.9 | 0.14 | 2.8 |

The short cycle keeps the long limit. Its periods can be so short that any busy neighbor makes a switch late, whatever it is sent.

## What gained nothing

Goodput in the long cycle with the limit of 30, relative to nice 3, 1, 0 and the default policy:

| Variant | Goodput |
|---|---|
| Nice 2, 1, 0 | 1.09; 0.99 with the shorter limit |
| 1, 0, 0; 0, 0, 0; 1, 1, 0 | 1.08; 1.12; 0.93. Equal weights are at the edge where the aggregation switches starve |
| 0, 2, 2 | 0.63, with 0.3% resent |
| `SCHED_BATCH` with equal weights; with slices of 10 ms | 0.95; 0.96, with twice the heartbeats |
| Equal weights and slices of 0.3 ms | 1.04, with 0.12% resent |
| No pinning | 1.01 |
| Overdue links are ignored | 1.04. On Zen 3 a swing with that and three other changes resent up to 1.1%, and it would slow failover |

So the weights and the suspicions' rules stay. Suspicions fall with the lateness: 11,465 in a step without the long cycle, and 863 with it.

## Resends

No copy was lost in any traced run: the egress ToRs discarded exactly as many duplicates as were resent. A log of each decision, in a swing at twice the capacity that resent 0.022%, shows two causes:

| Share | In a sample of 20, the copy was | Why |
|---|---|---|
| 62% | 12 to 55 P old, and overtaken by 5 to 40 P | A switch on its path had no core for that long |
| 38% | 5 to 8 P old, and overtaken by a record of its own batch | The ToR had seen no overload yet, so it required no lead |

A lead of 2 P in the long cycle removed the second kind there in two runs. It was not adopted: near the capacity, swings resend 0.004% or less without it, and it delays the repair of real losses.

## Wrong guesses

- **That a forced long cycle would show its gain on saturated cores.** The first comparisons showed none, because each inherited the previous setting's backlog.
- **That the limits leave cores idle by being too tight.** A tighter one gave the most even rates. The long tails belonged to slow cores and to single ToRs that stalled.
- **That page faults are large.** They took under 3% of a saturated step's busy time.

## What stands in the way

- **CPU time.** Always in the long cycle, a step on Zen 3 takes 17.3 to 18.2 µs a packet, which fills 97% of the cores at the line rate, and 1.28 times its bound. With the trigger it takes 1.41.
- **Delay.** Where 0.4.0 just keeps up, its step is still shorter: 1.14 to 1.52 on 4 pods in six runs, with a median of 1.22, against 1.23 to 1.43 and 1.35 before the larger host sockets. The long cycle took 8 to 10 µs there, and 0.4.0 10 to 13.
- **The first intervals.** An idle switch's budget lets it wake for each datagram, so the upper tiers take 61% of the cores in a step's first interval, against about 45% later. A wake-up by input gives no sample of lateness.
- **The hosts of `suvi run`** still write in each interval. With I = 50 ms they took 1.4 µs a packet instead of 1.8, and the ToRs' kernel time was 2.3 instead of 2.8.
- **A slow core.** Its pod finished a quarter later than the others, beside cores that were a tenth idle. Unpinned steps took 1.55 times the bound against 1.68, in four noisy runs each, and one took links down.
- **Goodput at four times the capacity** was 88 to 100% of the best in three runs. Both expected failures remain: the simulated one keeps 82%, with links too fast for the long cycle, and 87% without `HoldPacketsBehindLoss`.
