# Link time and acknowledgments on TAP ports

## Problem
After [the host queues](host-queues.md) and [offload](segmentation-offload.md), the MPI all-reduce, the TCP permutation, Redis and the throughput of 8 hosts still missed their targets.

All figures are of real processes on a shared 32-vCPU virtual machine, one trial for each value. The hypervisor took between 0 and a quarter of the CPU time, which moved results more than any change did.
*Split cores* means that the 16 spinning ranks share 4 cores and the switches have 12, with the 130 µs batches of a 32-core machine.

## Where a ring step's time goes
From captures in all 16 hosts, and `ss -ti`. The ideal is 87.7 ms, and the target 96.5.

| Part | ms |
|---|---|
| Headers, TCP's acknowledgments (22% of the packets) and the fabric's, on switch links that are as fast as the hosts' | 3.6 to 3.9 |
| The rendezvous. Its answer took 2.3 ms and its request 1.5 | 3 to 4 |
| The last frame crosses the fabric | about 1.5 |
| Waiting for a slower neighbor in the ring: median; mean, with ranks and switches on the same 16 cores | 9; 21 |

The last row is the "extra 15 to 25 ms", and the reason why faster links did not help. A ring runs at the pace of its slowest flow. In a 7 s job the 20 switches waited 21 to 52 s in run queues
behind the spinning ranks, and flows ran at a fifth of their rate for about 50 ms at a time. The same build took 1.20 to 1.68 times the ideal on 16 common cores, and 1.13 on split ones.

| Tried on 16 common cores; the baseline took 1.68 and 1.31 | Over the ideal |
|---|---|
| A scheduler slice of 100 µs for the switches | 1.88, 1.28 |
| One autogroup for ranks and switches, so that `sched_yield` reaches a switch | 1.22, 1.32 |
| No overload control | 1.47, 1.35 |
| No ECN marks, beside a baseline of 1.47 | 1.83 |

None stood out from the noise, and none was kept.

## Changes

**The input lookahead.** The ToR read 1 ms ahead of a host's link, so every small packet of a busy host started 1 ms late. Without it, Redis beside elephants fell from 9.2 to 5.0 ms,
but the permutation rose to 1.6 times its ideal. That exposed a bug: a new flow, usually a TCP acknowledgment, went first in each batch, and its arrival time moved the link's clock past
the time that the backlog should have used. The lookahead had hidden this for batches that were under 1 ms late. The queue now serves the backlog until the link's time reaches the new frame,
and the lookahead is 100 µs. Part of that 5.0 ms was the bug too, which kept the elephants slow.

**Coalescing for each flow.** Any other frame ended the wait for the rest of a segment, and a host that also sends receives acknowledgments all the time. Other flows now pass the waiting frames.

**Segments of 2 ms** in the host's shaper halve the acknowledgments again.

| All-reduce on split cores | TCP acknowledgments for each data frame | Bytes on a link over the ideal | Over the ideal |
|---|---|---|---|
| Queue in link time, lookahead of 1 ms | 0.22 | 1.045 | 1.125 |
| Lookahead of 100 µs | 0.22 | 1.045 | 1.120 |
| And acknowledgments do not end the wait | 0.14, 0.13 | 1.039 | 1.121, 1.137 |
| And segments of 2 ms | 0.08, 0.07 | 1.035 | 1.107, 1.123 |

**A guarantee of 1/64 of the link for each TCP flow.** Redis sends more than the former 1/272, and so waited for one or two of an elephant's segments. Its median beside elephants was 8.2 ms with segments of 1 ms,
10.2 with 2 ms, and 6.1 to 8.0 with the guarantee. The price: over 64 bulk flows of one host exceed its shaper, and queue in the ToR. With 128 and ECN none was refused; without ECN that was not measured.
A ping beside them then waited for the ToR's round of 15 ms, so a flow now keeps its priority while it has deficit. On a disturbed machine its median was 8.0 ms before the guarantee,
11.3 with it, and 5.6 and 6.8 with both; p90 was 17, 24 and 22.

## Tried without a gain

| Option | Outcome |
|---|---|
| Small records pass large ones in link queues | Redis beside elephants on other hosts: p99 5.9 against 6.0 ms. The permutation: 1.13 to 1.14 either way |
| A shaper at 97%, which the switch links can carry | The permutation: 1.06 either way. The all-reduce: 1.15 and 1.12, against 1.14 and 1.11 |
| `queue_target=700us` | The permutation's mean rose from 1.06 to 1.13 |
| ECN marks after 16 round trips rather than 4 | Its slowest flow stayed at 1.20 |

On 16 cores the permutation's slowest flow is one that left slow start at a window of 22 to 31 packets, while the others raised the round trip from 5 to 15 ms. It lost 150 to 280 ms against the median
before CUBIC had grown. With 32 cores, batches and queues are half as long, and no flow is that far behind.

A ToR in the throughput test is 85% busy, and its profile is flat: 40 points in the kernel, of which 18 are the receiver's TCP inside `writev`, 7 in copies, 5 in the hashes of the
stored frames and 5 in checksums. Batches of 50 µs, 500 µs and 1 ms gave 7.7, 9.3 to 9.9 and 10.1 Gbit/s. The target needs a quarter less for each packet, which means large segments as single records,
or a second thread for each ToR. Neither was built.

## Results
On all 32 cores, before and after.

| | Before | After | Target |
|---|---|---|---|
| All-reduce over the ideal, one step | 1.15 | 1.14, 1.11 | 1.10, missed |
| Permutation: slowest flow over the ideal; no packet refused | 1.09 | 1.056, 1.055; BBR 1.095 | 1.10 |
| Redis p99, ms: idle; elephants on other hosts; on the same | 4.5; 6.5; 11.0 | 4.5; 6.03; 6.8 | 4, missed; 6, missed; 12 |
| 8 hosts on 10 cores, Gbit/s | 9.1 | 10.4, 10.1 | 12.9, missed |
| One flow through one ToR, Gbit/s | 5.9, 4.8 | 7.8, 5.5 | 6.3, missed in one trial |

With other jobs running, one flow took 5.8, 5.8 and 4.7 Gbit/s against 6.7, 6.2 and 4.5 before, so that row shows no gain. The links take 2.8 ms of an idle Redis request, whose median is 3.9.

On split cores the all-reduce took 1.12 with BBR, and 1.12, 1.10 and 1.09 times the surviving bound with a spine killed, with 0, 1 and 1 TCP retransmissions. Runs without a fault have as many.
In five more runs, the count did not rise in the 1.5 s after the kill.
gloo ran correctly under CUBIC and BBR, but only while the hypervisor took about a tenth of the CPU time or more: 1.42 to 3.5, and 1.48 to 2.1. In that state the all-reduce took 2.0 against 3.1 for Linux ECMP.
The Linux routers still have no link delay, because this kernel lacks `netem`.
