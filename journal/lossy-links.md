# Repeating control records on a lossy link

## Problem

With 80% loss on a rack's only uplink, flows stalled in custody and `order` failed. A copy is resent only after a request and its answer have both crossed the link, which is 4% of the attempts.
A proof of liveness has the same odds. The two session resets in these runs looked like the cause, but a cut link explains them.

## Options

**Simulated:** 10 Mbit/s links, 10 ms probes, and 500 KB in each direction at 1 Mbit/s. One uplink loses 80%, and the other is cut after 1.5 s.

| Sent five times on a lossy link | Seeds that fail `order` | Completion, s | Longest gap, s |
|---|---|---|---|
| Nothing | 6 of 6 | Never | 16 to 37 |
| Probes | 0 of 12 | 281 to 353 | 10 to 19 |
| **Probes, acknowledgments and requests** | 0 of 12 | 10 to 15 | 1.0 to 1.8 |

In 40 seeds each at 40, 60, 70 and 80%, none fails `order`, and failover takes at most 5.7 periods. At 90%, all 40 failed `order`, and two `failover`.
Each repetition has its own datagram sequence, so the measured loss stays the link's own.

## Beyond 80%

The first guess was that five repetitions are too few. A count that follows the loss changed nothing: the link was rarely graded lossy at all. Its reports were judged only while it was up, and a period without a report counted as clean.

| Each change, on top of those before it | At 90%: seeds that fail `order`; `failover` | At 95% |
|---|---|---|
| Before | 8 of 8; 0 | |
| Two of a record's transmissions are expected to arrive, within the batch's budget | 8 of 8; 0 | 8 of 8; 0 |
| A report of losses counts while the link is down | 8 of 8; 0 | 8 of 8; 0 |
| Repetitions may exceed the budget, which was 125 bytes; one clean period ends no grade | 1 of 40; 1 | 40 of 40; 1 |
| A period without a report is judged with the next | 0 of 100; 4 | 1 of 100; 5 |
| **Probes back off only after a silence of 100 P** | 0 of 100; 0 | 0 of 100; 3 |

| Loss | Completion, s | Longest gap, s | The probes' share |
|---|---|---|---|
| 80% | 5.3 to 6.9, against 14 to 20 | 0.3 to 1.1 | 2% |
| 90% | 9.3 to 12.9 | 0.8 to 2.4 | 4% |
| 95% | 20 to 36 | 1.9 to 7.1 | 11% |

Repeating data would shorten the gaps, but the next switch would forward each repetition, and the wires would show a copy that leaves it twice.

**Left open.** At 98%, 5 of 8 seeds failed `order` (before the last change): the hosts' tracker gives a flow up after a gap of twice `hold_timeout`, while its packets are still held. And until three reports have crossed a newly lossy link,
it looks dead. If the other uplink is cut in that time, its shorter silence makes it the last resort. That is the `failover` column, with the cut 140 P after the loss began.
