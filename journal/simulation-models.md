# A network model and a machine model

All figures are simulated.

## Problem

`simulate` replaced the operating system with a model of it, and so gave the figures of processes at rates that no process reaches. Nothing said so.

| On 0.4.0 | Result | Cause |
|---|---|---|
| A lone flow at 100 or 400 Gbit/s | 31 Gbit/s | A host port passes 208 KB in each batch of 50 µs |
| The same on `small`, `medium` and `reference` | 6.5 of 10, 1.9 of 10, and 0.12 of 1 Gbit/s | `auto` batches grow to 25 ms |
| A step of 16 bandwidth-delay products on 128 hosts at 100 Gbit/s | 19.7 times its bound; 6.2 with 100 ns batches; 1.05 with every time multiplied by 100 | Then 10 µs of datagram latency, and stamps in microseconds |
| A gradient exchange on four rails of 400 Gbit/s | 12.7 times its bound, and the policies looked equal | The same |
| 10 Gbit/s over 5 ms; 400 Gbit/s over 100 µs | A slowdown of 2.8; 76 Gbit/s | 3,072 packets in flight for a channel |

The test for a right model is that it has no time scale of its own: multiplying all times by 1,000 must not change a ratio.

## What had a time scale

| Constant | In the network model |
|---|---|
| Datagram latency of 10 µs, batches at least 1 µs apart, hosts at the end of a round | None. A round lasts the shortest link delay, and a switch and its hosts handle their events in it in order |
| Socket buffers | Unlimited for a running switch. A host port holds a frame and a half, so a paused host has no hidden queue |
| A shaper of at least 20 µs, a wire lookahead of P/10, an input lookahead of P/5 | A quarter of a packet; none; a quarter of a packet. With P = 1 ms and 1 µs links, the lookahead had let packets cross the whole fabric before any queue saw them |
| A round trip of at least 10 µs | 1 µs |
| Flowlets of up to 16 packets, which save CPU time | 1 packet |
| Channel and probe timestamps, and flowlet expiry, in microseconds | 4 ns, 40 ns and 16 ns. The first two hold for processes too |
| Windows and buffers of at most 3,072 to 16,384 packets, for the cache | They grow to two round trips of the longest path's delays, also in processes. The format allows 262,144 sequences, but a fabric uses only what its paths need, since a report's cost follows the window |

An explicit `batch_interval` is ignored, with a warning. It describes the machine, and a file that is tuned for deployment would otherwise cap its flows again. `probe_period: auto` stays what processes get, so that both models run the same protocol.

## Results

128 hosts at 100 Gbit/s with 1 µs links and 1 ms probes; completion time over its bound, the mean of three seeds.

| Case | Real time scale | Slowed 1,000 times | 0.4.0, slowed, 0.1 µs batches |
|---|---|---|---|
| Permutation of 0.25, 1, 4 and 16 bandwidth-delay products | 1.235, 1.198, 1.103, 1.055 | 1.253, 1.193, 1.102, 1.057 | 1.25, 1.16, 1.10, 1.05 |
| Incast; all-to-all | 1.012; 1.100 | 1.012; 1.096 | 1.01; 1.10 |
| Storage, p99 of small and large flows | 7.43; 8.93 | 7.37; 8.85 | 7.7; 9.0 |
| Oversubscribed; slow links; a cut | 2.19; 1.197; 9.99 | 2.19; 1.187; 10.01 | 1.99; 1.17; 9.98 |

The oversubscribed case at first differed by 8.6%, which looked like one more hidden constant. It ranges from 1.5 to 2.6 with the phases of the switches' probe timers, and those were drawn modulo the period, so each scale had other phases. Drawn as a fraction, they agree to 0.3% for each seed.

A lone flow's slowdown is below 1.001 on all three presets, at their own rates and at 1 to 800 Gbit/s. The rails take 1.04 and 1.00.

## Exactness against speed

One batch for each event (commit 6cd85034) is exact, but a packet then causes about a dozen batches, and a batch costs time for every port. The profile is flat.
CPU seconds on one thread, all four columns at once on a busy machine:

| | 0.4.0 | Exact | Events within 1/4 of a packet combined | Within 1/2 |
|---|---|---|---|---|
| `small`, storage, 111,000 packets | 1.1 | 2.5 | 3.4, and 2.9 in another run | 2.3 |
| `small` at 100 Gbit/s, permutation, 268,000 | 1.4 | 4.9 | 3.7 | 3.1 |
| `small`, all-reduce, 282,000 | 1.7 | 9.0 | 4.3 | 3.5 |
| Its time / bound | 1.80 | 1.63 | 1.63 | 1.66 |

A quarter was chosen: it changes none of these results by 1%, and saves a quarter to a half of the time where ports are busy, though nothing under storage traffic. A token bucket of 8 batches keeps a lone flow exact. The stamps keep wire times exact whenever a batch runs; what can be late is a delivery or a reaction.
Waking a switch only at its records' ready times would combine events without any error, but needs a deadline for each train and each link, and was not built.

The model stays 2 to 3 times dearer for each packet than batches, mostly by cache misses. Its rounds have more work for each barrier, so threads gain more, but not enough.
On four threads of a machine with other load, the three runs above took 3.9, 2.8 and 4.7 s against 0.4.0's 0.9, 1.3 and 1.6 s, and a permutation of 536,000 packets on `medium` 10.7 against 6.7 s. `--machine-model` keeps the old speed.

Two costs were found only by running it:

- **A deadline that no batch can meet.** A ToR with a blocked channel asked for the next batch as soon as any link had budget, also one that the channel could not use. A batch interval hid that; without one, a test ran a batch in every nanosecond. `NetworkModelFaultsTest` now bounds the batches by the events, and passed for 5,400 seeds.
- **The start's floods.** Each entry caused its own path search at every switch: a short run on `reference` took 51 s instead of 15. Until convergence, probes now wait for the receiver's next batch, which gives 23 s. Delaying *all* datagrams would have been simpler, but the first requests would then have measured round trips of a period.

Flows with `after` wake other racks without delay, so they run on one thread.
