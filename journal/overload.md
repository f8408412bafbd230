# Backpressure when the machine runs out of CPU time

This entry describes the throttles up to 0.4.0. [Limits that follow the service](overload-service-limits.md) have replaced them.

## Problem

A swing at twice the reference link rate offers 1.5 to 1.7 times what the cores can carry. The fabric
kept order and lost nothing, but collapsed: 32,954 links went down, 12% of the bytes were resent, and
the ToRs' buffers filled to 9.3 GB.

Two loops feed it. A late switch catches up, so its next batch is longer and makes its neighbors on the
core later still, until a round outlasts the dead interval. And the window law holds a channel's *rate*,
so a round trip that grows from lateness grows the window. Nothing signalled congestion, because the
queue was in the sockets, which no record saw.

## Options

Real processes. The host's other tenants moved single runs by 30%, so pairs ran at the same time, on
12 cores and 12 pods each, or directly after each other.

**Report the wait in the socket as queue delay.** The gain is in queue targets for each probe period of
wait. 24 pods on 24 cores, 10 Mbit/s, 24 s swing:

| Gain | Run, s | Links down | Resent | Longest delivery gap, s |
|---|---|---|---|---|
| 0.9 (the wait itself) | 53.3 | 32,954 | 12.5% | 31 |
| 4 | 50.0 | 13,288 | 5.2% | 17 |
| 8 | 30.0, 48.2 | 134, 23,697 | 0.1%, 5.5% | 3, 21 |
| 12 | 46.3 | 9,389 | 2.1% | 20 |
| 16 | 38.8 | 1,307 | 0.6% | 18 |

The first run at 8 looked like the cure, and was a quiet minute on the host. The signal cannot reach
flows of one packet for each channel, and without a cap it starves an elephant, whose packets then
fill its host's buffer and block the host's other flows.

**Admit less at a ToR that keeps running late.** 18 s swing; the rows of a block ran together:

| Admission limit | Gain | Run, s | Links down | Resent | Gap, s | ToRs' memory, GB |
|---|---|---|---|---|---|---|
| No | 12 | 32.7 | 4,749 | 2.4% | 15.6 | 3.2 |
| Yes | 4 | 25.6 | 236 | 0.15% | 2.8 | 1.4 |
| | | | | | | |
| Yes | 0 | 24.7 | 148 | 0.12% | 1.6 | 1.3 |
| Yes | 8 | 25.6 | 230 | 0.13% | 4.4 | 1.6 |
| | | | | | | |
| Yes | 0 | 25.1 | 474 | 0.39% | 4.0 | 1.5 |
| Yes | 12, capped and gated | 24.7 | 486 | 0.26% | 3.1 | 1.7 |

A limit twice as fast and twice as steep gained nothing (25.5 and 26.6 s against 25.1 and 25.2).

The limit alone suffices when ToRs share the overloaded cores. It does nothing when only transit
switches are short of time. The `small` shape at 500 Mbit/s with all 8 spines on one core, two to four
runs each:

| Gain | Links down | Resent |
|---|---|---|
| 0 | 288 to 456 | 14 to 20% |
| 4 | 88 to 392 | 3 to 12% |
| 8 | 8 to 24 | 0.5 to 0.9% |
| 16 | 0 | 0.08 to 0.16% |
| 12, capped and gated | 32 to 88 | 0.7 to 2.3% |

Stretching the batch interval under load would save datagrams, and was rejected by arithmetic: with
50 ms for each hop, news of a failure would need more than the 10 periods that are promised.

## Choice

Both, and only while a switch's mean lateness exceeds a quarter of the probe period. That gate costs
some of the gain in the last table, because the first round trips run unchecked. It ensures that one
stall, which every virtual machine has, slows no training step. The signal is capped where the window
law leaves a twentieth of the line rate.

`cpu_limited` counted lateness from half a period, so a run that was throttled from a quarter could say no. A
switch now logs the time for which it throttles as an event, and the report counts it. A counter would have changed the layout of the
state file, and so prevented a rolling upgrade.

`medium` with 10 ms probes on one core did not drain an incast in 60 s. Its probes alone use the whole core. Watched for longer, every flow kept
advancing at a tenth of the line rate, and all packets arrived in order after 81 to 122 s.

## A backlog that sustains the overload

On a starved machine the reference swing sometimes had delivery gaps of 22 s and took 12 GB. Too few cores alone did not reproduce that: 32 pods on 16 cores had a gap of 3 s. Busy loops on some of those cores for 12 s did.
The fabric was still saturated 135 s after they had ended, with 37 GB in the ToRs. Page faults in the custody file were the wrong guess; the kernel had about a tenth of the time. The profile showed:

| Cost | Share of the switches' time | Change |
|---|---|---|
| Each change of a route retried every parked and queued record, and each stall walked them | About 30% | An overloaded switch retries 128 older parked records for each batch, and a stall is one sum. Link queues are still checked whole, for `failover` |
| A path search for each datagram that changed the map | 19% | One search after the batch's input, with a table of costs |
| Hold buffers took packets for suspect routes, whatever the admitted rate | It feeds the first | They scale with that rate |
| A `sock_diag` query for each blocked host port | Up to 5%, after the other changes | None while writes take frames; 2% remains |

A 12 s swing on 16 pods and 8 cores, with 30 busy loops on each of 3 cores. Equal builds vary as much as these rows, so no change could be measured alone:

| Version | Run, s | Longest gap, s | ToRs' peak memory, GB |
|---|---|---|---|
| Before | Over 45, still saturated in user time | | 8.9 |
| The first three changes, two runs | 39; about 47 | 20.5; not recorded | 5.3; 8.2 |
| Without one of them, one run each | 34; 44; about 49 | 15.7; 28.9; not recorded | 5 to 9 |

The run of 44 s, without the bound on retries, broke `failover` by up to 18 periods; that was not traced.

**These did not cure it.** With 12 busy loops on each of 2 cores, the run exceeded 56 s with all four changes, as it did before them and before custody. An eighth of the hold buffer under any overload, with or without a smaller
park buffer, finished just within that time in one run each, and still took 6.5 GB. The hosts' queries for overdue flows add up to 88% more packets, which are small, while the buffers count bytes.
Charging each packet as a full one under overload finished in 42 and 47 s, and was adopted only later. **These four runs all broke `failover`**, with gaps of 25 to 36 s; [the last resort](bugs/last-resort-takes-cut-link.md) is the likely cause.

One cause of the lasting backlog was [fixed later](bugs/stall-suspends-backpressure.md). With that and the other fixes of 0.4.0, one run each, with the busy loops for 12 s:

| Busy loops | Packets; missing | Run, s | Longest gap, s | Switches' CPU time, s; peak memory, GB | `failover` |
|---|---|---|---|---|---|
| 30 on each of 3 cores | 28.4 million; 0 | 78 | 47 | 395; 11.6 | Pass |
| 12 on each of 2 cores | 25.1 million; 0 | 87 | 52 | 469; 10.1 | Pass |

Nothing was given up, but the backlog outlasted the starvation by a minute. The remaining feedback was that [the limits counted bytes](bugs/small-packets-sustain-overload.md).

With that fix too, both rows ran side by side on 8 cores each of another virtual machine, one run each. No packet of 17.6 and 15.6 million was missing, and `failover` passed. The runs took 28 and 25 s, with longest gaps of 6.0 and 4.1 s, and 4.1 and 4.0 GB in the switches.
