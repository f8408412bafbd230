# Large TCP segments as runs

## Problem
A TAP port [cut each large segment](segmentation-offload.md) into frames, and the destination's port joined them again. In between, each frame had its own custody record, sequence, hop and acknowledgment. In `tcp_throughput.py` on four cores,
the switches' user time was 49% of all CPU time, spread over 60 functions of which none had 3%. The ports' own code and checksums were about 8% of all, so no work on them could give much.

## The form of a run
| Option | Outcome |
|---|---|
| Whole packets, one after another | Suits any protocol. But the ports would still build, sum and compare each header, and a TAP device takes such packets in several writes, so custody would need a position within a run |
| The whole segment, of up to 64 KB | It exceeds a datagram, a chunk of custody memory, and the largest write that a stream socket takes whole |
| A segment of up to 31,500 bytes, with one header | Links would carry 3.5% less than the packets' bytes, unless every shaper, window and counter added the difference |
| **The same, followed by zeros for the other packets' headers** | All that counts bytes is right unchanged. Only what counts packets adds the run's number |

The TCP checksum's field has the segment size, since a run has no checksum: the sender's kernel left it to the device, and the receiver's trusts the device. Custody and the links have their own.

A run is written to a host whole or not at all, so the proof of order and the recovery after a kill hold with "run" for "packet". For a stream host, the ToR cuts it and writes its frames at once, which needs a `wmem_max` of 32 KB instead of 16.

The port's input file stores runs too, in adjacent slots, so it also has one checksum and two commits for each. If no adjacent slots are free, it stores single frames, which keeps its guarantee of space for a read.

## When
A run takes at most 50 µs on the fabric's slowest link, as a piece of an elephant does, so there is none below 480 Mbit/s. It also takes at most half of its channel's window, so a path that a fault has slowed gets single packets again.
It exceeds one datagram only [while losses are rare](packet-runs.md#runs-of-several-datagrams).

A stream host's frames are already cut, and make [another kind of run](packet-runs.md). A TAP device before Linux 6.2 takes no run of UDP in one write.

## Results
Real processes on four cores of a shared virtual machine whose other cores were saturated, so equal runs differ by up to 25%. Each row's two sides ran alternately, unless it has one run.

| Gbit/s | Without | With |
|---|---|---|
| `tcp_throughput.py`: 0.4.0, and all of this; four runs | 3.2 to 3.8 | 5.6 to 6.9 |
| `tap_forwarding.py`, one flow through one ToR on one core: the same; three runs | 3.8 to 4.1 | 6.9 to 7.5 |
| Runs alone, by `max_run_packets=1`; one run against two | 3.6 | 5.9, 6.7 |
| The [receive arena](transit-path.md) for runs; three runs | 6.6 to 6.9 | 5.8 to 7.5 |
| Two runs in a datagram and in a piece of an elephant, with segments of 42 packets; four runs | 6.4 to 7.9 | 7.6 to 8.2 |
| `host_mtu=9000` instead of runs; two runs | 4.5, 4.7 | 5.5, 6.0 |

**Wrong guess:** that `gso_max_segs` of 42 is free, since it makes each segment two whole runs. The kernel then cuts every longer segment that the host forwards, as from a container, into single packets. It was taken out again, and the rest of that change was not measured alone.

Beside four elephants at 1 Gbit/s, a ping took 1.6 to 5.7 ms with runs and 1.8 to 3.4 without, in five runs. With 5% loss on both paths, TCP kept 3.3 Gbit/s against 1.3.
When both paths fell from 10 Gbit/s to 5 Mbit/s, a ping waited 9 s behind what was in flight, against 3.7 s without runs, and three times as many packets were sent again. Nothing was lost.

## Why not twice 0.4.0, or 60% of a chain of relays
Five minimal relays in a chain reach 22.5 Gbit/s on the same cores: 1.4 ns of CPU time for each byte. 60% of that allows 2.4 ns. At 6.9 Gbit/s:

| Work | % of the cores | ns/byte |
|---|---|---|
| The switches' system calls: link sends 22, link receives 12, TAP writes 7, TAP reads 3 | 50 | 2.3 |
| iperf3 | 8 | 0.4 |
| Copies and checksums: into the port's file, and into custody | 9 | 0.4 |
| Other user time | 17 | 0.8 |
| Idle | 13 | 0.6 |

So the kernel alone takes nearly twice the relays' whole time for the same four sockets, mostly in copies and in clearing pages. The likely cause, which was not measured, is the cache: a relay forwards one segment at once through one buffer,
while a switch waits for the link's delay and its batch with megabytes in flight. A smaller `ingress_buffer` did not help (6.2 Gbit/s with 384 packets), nor did a `batch_interval` of 50 µs or 1 ms (6.4 and 7.4).

A later measurement, on four cores of a faster shared machine, three times alternately: 8.7 to 10.1 Gbit/s in 0.4.0, 12.2 to 14.5 now, and 29 to 35 through the relays. That is 1.4 times, and 41%. Of the switches' CPU time:

| Work | % |
|---|---|
| Link sends, of which allocating and clearing pages are a large part; link receives | 29; 18 |
| TAP writes; reads | 9; 4 |
| The copy and checksum into the port's file; into custody | 5; 6 |

**Wrong guess:** that the double copy, or the megabytes in flight, explain the gap. Bypassing the port's file could gain 5% at most, and only without a backlog, so it was not built. Less in flight made it slower, with the cores as busy: one run each gave
8.5 Gbit/s by default, 6.8 with send buffers of 1 MB, 3.6 with 256 KB, and 4.3 with an `ingress_buffer` of 256. Smaller batches cost more than warmer buffers save.

## Filling the datagrams
A trace of the system calls showed that only 21% of the data datagrams had two whole runs. A send of 31 KB took 7.5 µs, and one of 63 KB 11. Linux makes segments of 45 packets, and a datagram holds 43.6. So of the runs 21, 21 and 3, no three adjacent ones fit.

| Option | Outcome |
|---|---|
| Other fixed cuts | Any three of three runs are 45 packets. Four runs would fill 34, for a third more records |
| Split a run across two datagrams | The receiver copies it twice, and a lost datagram loses a run more |
| Put the short runs of a batch into its last datagram | A link would no longer keep its order |
| Join a segment's last run with the next one's first | The port's file would need a commit that changes a stored frame |
| **Cut at multiples of 21 segments of the TCP sequence**: 21, 21, 3; 18, 21, 6; and so on | No state, and 3.1 runs for each segment instead of 3. By itself, the mean datagram grew from 34 to 38 KB, probes and acknowledgments included |
| **A piece of an elephant has up to 42 packets, not two records** | Nothing by itself. With the cuts, 41 to 45 KB |

The elephant detector now counts a run's packets too. It had waited for 22 records to confirm a cut. Small flows' p99 did not change (simulated: 4.188 and 4.187 ms at 1 Gbit/s, 2.820 and 2.826 at 10).

With two fabrics at once on four cores, the switches took 5, 10 and 6% less CPU time for each byte. Alternately on an EPYC virtual machine with 32 cores, six rounds of 2.5 s; the hypervisor took 20 to 276 core-seconds of each round with its other measurements:

| Median (range) | 0.4.0 | Before | Both changes | Relays |
|---|---|---|---|---|
| 4 cores, Gbit/s | 5.5 (4.6 to 6.1) | 6.7 (5.5 to 7.4) | 6.8 (6.5 to 7.3) | 16.3 (14.8 to 18.1) |
| The switches' ns for each byte, mean | 4.65 | 3.83 | 3.67 | |
| 10 cores, Gbit/s | 8.3 (6.7 to 9.2) | 11.2 (9.0 to 12.8) | 12.0 (10.7 to 12.4) | |
| ns for each byte, mean | 6.45 | 4.92 | 4.60, and less in each round | |

That is 1.2 and 1.4 times 0.4.0, and 42% of the relays. Twice 0.4.0 on four cores allows the switches 2.3 ns, and their kernel time alone is an estimated 2.6 of the 3.67. Reading straight into the custody file would remove one of two copies and checksums, which together were 6.2% of the cores.
It also cannot apply here: each flow keeps its 4 MB window in flight, with a round trip of up to 31 ms, and what exceeds the ingress buffer has to wait in the port's file.
