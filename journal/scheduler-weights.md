# Scheduler weights for packed switches

## Problem

A line-rate permutation on the reference preset saturates 32 cores. Its throughput swung between 19
Gbit/s and nearly nothing every 3 seconds, and the slowest flow took almost 3 times its bound. In a
60 s swing, all 26 unplanned pauses were of spines.

A saturated core is shared equally among its runnable processes, but a spine's ports carry 4 times the
bytes of a ToR's. ToRs therefore kept admitting packets that the spines had no time to forward. Queues
and windows grew, and so did the cost of each packet: resequencing and acknowledgment handling rose to
about 30% of the machine.

## Options

Inter-pod permutation of 4 s, two alternating runs each, on a shared machine:

| Pinned | Nice: ToR, aggregation, spine | Median flow, s | Slowest flow, s | Bytes resent | Unplanned pauses |
|---|---|---|---|---|---|
| yes | 0, 0, 0 | 9.5, 9.1 | 11.5, 11.8 | 3.4%, 3.5% | 22, 56 |
| no | 0, 0, 0 | 9.4, 8.8 | 11.4, 10.7 | 5.3%, 5.1% | 44, 42 |
| no | 6, 4, 0 | 5.6, 4.8 | 8.1, 6.8 | 0.40%, 0.09% | 2, 1 |
| yes | 6, 4, 0 | 4.7, 4.2 | 6.1, 5.1 | 0.02%, 0.002% | 0, 0 |

The first guess, that pinning had overloaded some cores, was wrong: removing it changed nothing.

## Choice

With 16 or more switches for each core, the launcher makes each switch's weight proportional to its
ports' total rate, which is 6, 3 and 0 on the reference preset. Raising a nice value needs no privilege.
Overload then slows the ToRs, where it becomes backpressure. With fewer switches nothing changes,
because a lower weight would only lose time to other programs.

With those weights, one run of `bench/reference_fabric.py --measure permutation --step-s 6` took 11.3 s
against 16.0 s before, and 35.7 s under `ecmp`. It still had 45 unplanned pauses and was CPU-limited:
the weights choose who waits, and add no capacity.

## The square root

Once sockets signalled their queue, proportional weights starved the ToRs instead. A switch's CPU time
grows more slowly than its port rate: 1, 1.5 and 2.5 for the three tiers. 24 pods on 24 cores, a
permutation with a bound of 5.8 s, two alternating runs:

| Nice: ToR, aggregation, spine | Slowest flow, s | Links down | Bytes resent |
|---|---|---|---|
| 6, 3, 0 | 8.8, 10.3 | 327, 642 | 0.18%, 0.47% |
| **3, 2, 0** | 7.1, 8.1 | 0, 56 | 0.06%, 0.17% |
| 0, 0, 0 | 8.7, 9.5 | 914, 1,440 | 1.7%, 2.6% |

The weight then followed the square root of the rate, until [that starved aggs with hundreds of links](control-budget.md#weights).
