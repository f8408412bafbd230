# Recovery on measured time

Figures are **simulated** unless stated.

## Problem

Release 0.1.0 resent a channel's oldest packet whenever a timer expired, outside the window, and corrected that with five rules of backoff and deferral, two of which read the
probes' loads. Its give-up logic moved nine timestamps, and a flag that said "the host took a frame" was sent once: if that report was lost, a
slow reader's packets were given up. Link queues expired only copies with a flag, which depended on a route's all-time best. On 96 machines
whose network lost under 0.1%, it resent 1.5 to 4.3%.

## The probe is a request

RFC 9002 probes with data. Most channels here have one or two packets in flight, so every delay spike would then resend nearly everything. The timer now sends
only a 45-byte request, and a copy is resent only when a later record is known to have arrived. Requests wait among the data: with priority, an answer
would have condemned copies that were merely queued. That removed all five corrections, and every copy passes the window.

The cost is one more round trip for a tail loss. With 20% loss on every link, lone packets then took 256 ms on average under doubling backoff, against a limit of 150 from the earlier
rule. Requests at an eighth of the wait so far are within that limit, and send about as many over a long outage.

**Failure.** After a collapse to one packet, thousands of copies beyond the end of a full report still counted as in flight, and the oldest packet
could not be resent for 400 periods. An unrelated change made that seed pass; a trace of the failing version showed the cause. Such copies now leave the window.

## The reorder window

The reference shape with 4 pods of 4 racks on 12 machines, 11 ms probes, the delays of the 96 machines, no fault. Duplicates over packets, three seeds:

| The window grows | Duplicates, % | Longest gap, s |
|---|---|---|
| Twofold for each spike with a duplicate | 0.60, 0.91, 0.66 | 2.1 |
| Fourfold | 0.32, 0.39, 0.30 | 10.2 |
| Fourfold, and decays 4 times more slowly | 0.22, 0.35, 0.29 | 10.1 |
| Only on packets that were late by half of it, up to 625 ms | 0.76, 0.82, 0.31 | 1.4 |
| On both, sharing one round, up to 625 ms; up to 1 s | 0.69, 0.76, 0.30; 0.36, 0.55, 0.27 | 1.3; 1.8 |
| Twofold on both, without a bound | 0.15, 0.19, 0.16 | 3.4 |
| **The same, up to half of `hold_timeout`** | 0.16, 0.20, 0.16 | 3.1 |

The first guess, a bound near the worst machine's longest delay, was wrong: a path crosses that machine more than once. The long gaps are real losses (routing then
discarded 0.05% of the copies) that waited for a wide window. Beyond `hold_timeout`, the egress ToR also discarded what it held.

The minimum fell from 2 periods to 1.5. With a spine killed at 80% load on `small`, the longest gap went from 3.4 periods to 2.6 to 3.0 with
500 µs batches, and is 2.3 to 2.5 with 50 µs. A minimum of 1 period gained under 0.4 periods. Resending when a hop becomes suspect was not built: on the 96 machines
nearly every suspicion is false, and a ToR does not learn of a spine's.

## Giving up

A host's failure is now an interval between two reports with equal cumulative counts, which no lost or delayed report can lengthen.

**Failure.** A rack's timeout runs while its route is suspect, so that a dead rack does not cost `hold_timeout` twice. In 1 of 6,000 seeds a slow rack's route was suspect for that long,
vanished for a moment, and 133 packets were given up. A withdrawal must now last for an eighth of the timeout.

## Link queues

An all-to-all with four times more load than the spine links carry, no fault:

| Copies expire | Resent |
|---|---|
| After the queue timeout | 2.0% |
| Once waits have stayed above it for as long again | 0.85% |
| **And a record reports the queue's backlog if that is longer than its wait** | 0 |

The wait of the record at the head lags a growing queue by the factor of the overload. A 255-to-1 incast on `medium` resent 4.7% before this work, 2.1% with these
changes, 0.37% with an egress buffer that holds every rack's initial window, and 0.15% with the final reorder window. On `reference`, 511 initial windows still
exceed the queue timeout; smaller ones would cost every flow a round trip or two.

## Windows

- Keeping every window across idle times raised the p99 of 20 ms flows from 28.1 to 29.4 ms. Only a window under half the line rate is kept.
- A link whose delay rose to 100 ms carried 14 of 80 Mbit/s even with larger buffers: the law divided each step by a loop gain of 94, although there was no queue. It now carries over 72.
- Pacing ran on the switch's clock, which omits stalls, so a slow ToR stretched each pause by its gaps (4 of 6,000 seeds). It now uses the driver's.

## Constants and rules

| Area | Named constants | Inline literals | Rules |
|---|---|---|---|
| Queue expiry and buffers | 2, now 2 | 18, now 18 | 5, now 4 |
| Windows | 12, now 13 | 4, now 5 | 6, now 8 |
| Recovery | 7, now 7 | 13, now 11 | 15, now 9 |
| Fair host ports (new) | 2 | 0 | 4 |

- **Queues and buffers:** standing queues expire; except the last copy; backlog counts as delay; buffers follow the round trip.
- **Windows:** the first four of before; loss halves; persistent loss collapses; a congested window is saved; no damping without a queue.
- **Recovery:** the loss timer; the probe with its backoff; duplicates widen; late packets widen; undescribed copies give no sample and leave the window; a queued copy replaces a retransmission; a host's
  proof; a rack's proof; a placeholder for an oversized packet.
- **Fair host ports:** token buckets; the short FIFO; the sparse grant; equal hold shares.

None of the recovery rules reads a probe's load any more. The code did not shrink: the transport and the link queue had 1,544 lines without comments, and have about 1,850, of which 100 are the senders' queue.

With real processes on 32 cores, three alternating runs, a permutation took 1.037 times its bound against 1.038 to 1.040 before, an all-reduce 1.038 to 1.044 against 1.039 to 1.042, and an
all-to-all 1.012 against 1.011 to 1.014; the later version also has the new link monitor. `small` at 80% load on one core lost nothing and resent under 0.05%.

A ToR's forwarding rate on one core, with real processes, changed by less than the noise of a busy machine (three alternating runs; with 1,400-byte packets, ingress 0.59 to 0.73 million
a second before and 0.50 to 0.80 after, egress 0.74 to 1.00 and 0.83 to 1.00).

## A bound on the reorder window
With 300 faults on `medium`, real processes had a delivery gap of 4.5 s. Each paused switch delivered its copies late, each such spike doubled
the window, up to half of `hold_timeout`, and a really lost copy then waited that long. **Simulated**, with 100 faults on `small` and 10 ms probes, and on four pods behind the 96-machine delays:

| Longest window | Longest gap with faults, two seeds | Resent behind the delays, no faults | Slowest flow there |
|---|---|---|---|
| Release 0.1.0 | 0.66, 0.81 s | | |
| Half of `hold_timeout` | 1.14, 1.38 s | 0.24% | 5.3 s |
| **64 periods** | 0.81, 1.04 s | 0.24% | 4.8 s |
| 32 periods | 0.64, 0.73 s | 0.51% | 4.8 s |
