# Runs of a stream host's packets

## Problem
[TCP runs](tcp-runs.md) helped only TAP hosts. Each frame of a stream host had its own custody record, sequence, choice of hop and acknowledgment, and neither the simulator nor the campaign made any run.
A prototype on 0.4.0 had cut a saturated fabric's CPU time for each packet from 8.6 to 5.8 µs on 8 cores, and from 13.4 to 11.1 on 32, but counted a run as one packet and was not tested in crashes.

## The form
| Question | Choice | Rejected |
|---|---|---|
| Which packets | Consecutive TCP or UDP frames of equal size, whose headers differ only in the IP identification | Any sizes. An egress with a smaller MTU would then drop small packets with the large ones, and each frame would need its own header in the write |
| How the form is told | By its first IP length, which times the count is the run's size. No TCP run's is | A bit in the record, in the custody record, in `Packet` and in the frame's prefix |
| Between the packets | Nothing, so a run has as many bytes as its packets | The 18 bytes of length and Ethernet header, which would save a copy of 1.1% of the switches' time |
| ECN | The ingress marks the first header, and the egress copies the mark | Marking all at the ingress: a commit can undo the bytes of only one header |

The port counts a run's frames in `rx_frames` in the commit that accepts it, so its input is exact across a kill without a change. A stream host gets a run in one atomic write.

A TAP device takes one packet in each write, unless they are TCP that can be joined. So the port first copies the run to the shared read buffer, and commits each write's position. The next process learns from the device's count whether the last write
happened, and writes the rest. A position in the delivery log would have changed every record there. **Limit:** if the interface goes down between two writes of one run, its rest counts as `unread`, where a single packet would wait.

## When
As for TCP runs: at most 50 µs on the slowest link, and half of the channel's window. The network model makes no runs, because its CPU time is free.

The traffic hosts served their flows in turns of one packet, so storage traffic made almost no runs. A turn is now one run long. Simulated with the machine model and free CPU time, on `small` at 1 Gbit/s with 1 ms probes, where a run has 4 packets; means of four seeds:

| | Permutation step, ms | All-to-all of 30 KB, ms | Storage at 80%: small flows' p50; p99, ms |
|---|---|---|---|
| No runs | 32.2 | 11.6 | 1.87; 3.67 |
| Runs, turns of one packet | 32.3 | 11.6 | 1.87; 3.68 |
| **Runs and turns of a run** | 32.3 | 11.9 | 1.98; 3.77 |
| The same, but the ToR makes no run while a host has under 24 packets in the channel | 32.3 | 11.9 | 1.93; 3.76 |
| And a flow's first 24 packets take turns of one (f6585537) | 32.3 | 11.6 | 1.94; 5.76 |
| Runs and turns of 8; two seeds | 32.9 | 12.5 | 2.11; 4.01 |

**Wrong guess:** that small flows should be left out of runs. They then get one packet for each of an elephant's four, and the exception also lost the gain in CPU time, since a host that spreads its buffer over many channels rarely has 24 packets in one.
So runs cost small flows 2.6% of their p99 where CPU time is free, and more in a later measurement.

## Where small flows lose time
Simulated as above; the p50 and p99 of flows up to 32 KB, in ms. The last column has a rack that is overloaded, so that hosts receive 90 to 92% on schedule.

| | 1 Gbit/s, batches of 0.5 ms; six seeds | 10 Gbit/s, 0.5 ms; six seeds | 10 Gbit/s, 1 ms; two seeds |
|---|---|---|---|
| No runs, turns of one packet | 1.94; 3.98 | 1.95; 2.97 | 2.46; 15.6 |
| Runs, turns of one | 1.94; 3.97 | | 2.46; 15.0 |
| No runs, turns of a run | 1.96; 4.12 | | 2.52; 15.0 |
| **Runs and turns of a run** | 2.05; 4.19 | 1.65; 2.83 | 2.50; **27.0** |
| A link between switches begins a run with its first packet | 2.00; 4.16 | | |
| A flow that was idle passes the others after a run, with fewer packets than that had | 2.05; 4.19 | | 2.50; 24.6 |
| The FIFO of up to 8 records before a fair queue holds at most one run | 2.06; 4.19 | | 2.50; 24.2 |
| The last two together | | | 2.50; 22.4 |

**Wrong guess:** that the p99 rises because each link stores a whole run. That is half of the rise of the p50, but a seventh of the p99's. At 1 Gbit/s, two thirds of the p99's 5% are the traffic hosts' longer turns, and the fabric adds 1.7%.
At 10 Gbit/s with batches of 0.1 and 0.25 ms, the p99 rises by 13 and 5%.

The doubling needs an overloaded destination. The slow flows are to or from its hosts: the p99 of their data rose from 12.6 to 17.0 ms, and that of their completion notices from 10.4 to 22.9. A channel into such a rack has a small share of a host link,
and its queues are fair in whole records, so a small packet waits for runs at that rate. Runs of 8 gave 19.4 ms, and a larger `ingress_buffer` nothing. The two changes to the queues recovered two fifths, so that is only a part of the cause, and neither was kept.
A limit of 50 µs at the channel's rate should remove it, but would also end the runs of a fabric that is short of CPU time. It was not built.

## Runs of several datagrams
A run had to fit one datagram between machines, so an underlay with an MTU of 1,500 got none. The sealing benchmark hid that: its two addresses are on loopback, which counts as one machine. Now `RunLimit` lets the runs to a rack grow by one packet for each 128 delivered ones, and halves them at each loss.
A run that fits a datagram is always allowed, and an explicit `max_run_packets` is not limited. Simulated, 40 MB over four links with an MTU of 1,500; packets in a record, and the percentage that is sent again:

| Loss on each link | Single packets | Always runs | The limit grows with sent packets | **With delivered ones** |
|---|---|---|---|---|
| None | 1; 0 | 18.4; 0 | 14.0; 0 | 10.1; 0 |
| 0.01% | 1; 0.05 | 18.4; 0.5 | 13.8; 0.4 | 9.0; 0.3 |
| 0.1% | 1; 0.7 | 18.2; 7.9 | 2.3; 2.0 | 1.2; 1.0 |
| 1% | 1; 8.6 | 8.7; 138 | 1.1; 13.0 | 1; 8.6 |
| 3% | 1; 28 | 6.7; 205 | 1; 53 | 1; 28 |

**Wrong guess:** that sent packets can stand for delivered ones. A whole window is sent before its first loss is known, and the ingress buffer fills with runs meanwhile. That still happens once when a clean path becomes lossy: the runs that are already accepted stay runs.
On real processes, with two addresses that are not loopback, one sealed TCP flow rose from 2.6 to 3.4 Gbit/s, and from 3.9 to 4.7 in a second pair of runs. After a loss of 1% began, it had 0.83 against 0.77. At 10%, it had 0.26 against 0.56 for one second, and then as much.
[sealing.md](sealing.md#with-runs) has the CPU time.

## The campaign
`--variant runs` repeats packets' headers and forces runs of up to 63 on links of any rate. It found that each restart of a ToR let its buffers grow by a run, also a TCP run: the recovery took the part of a run beyond the ingress buffer for the legacy of a larger configuration.

## Results
Real processes on eight cores of a shared virtual machine, by `bench/link_capacity.py`; each row's sides ran alternately, three times. No figure is from a quiet machine, or from 32 cores.

| Saturated `small` | Gbit/s | The switches' µs for each packet |
|---|---|---|
| Without runs; with runs of 21 | 14.0, 12.8, 11.0; 17.7, 16.7, 13.6 | 5.6 to 7.3; 4.2 to 5.5 |
| 0.4.0; now | 16.0, 15.3, 14.2; 18.0, 17.8, 17.7 | 4.9 to 5.5; 4.1 to 4.2 |
| A mesh with the same sockets and no protocol | 31.4, 28.4, 29.5 | 2.3 to 2.6 |

| Storage at 80% of 1 Gbit/s, with 10 ms probes | On schedule | Small flows' p99, ms | µs for each packet |
|---|---|---|---|
| Without runs | 0.76 to 0.85 | 98 to 190 | 5.6 to 6.8 |
| Runs of 4, the default | 0.98 to 0.99 | 51 to 67 | 4.4 to 5.4 |
| Runs of 12 | 0.98 to 1.00 | 31 to 74 | 3.8 to 5.4 |
| 0.4.0; now | 0.89 to 1.00; 0.85 to 1.00 | 20 to 79; 24 to 92 | 4.7 to 5.1; 4.7 to 5.3 |

So runs gain 1.25 to 1.3 times by themselves, but single packets had become 15 to 25% dearer since 0.4.0. A saturated fabric carries 1.2 times as much as then, which is 60% of the mesh where the target is 90%. Storage traffic gains nothing over 0.4.0.

In a saturated profile on four cores, the switches' kernel time is 53% of all, their user time 30%, and the hosts take 16%. 90% of the mesh allows the switches 2.7 µs, and at that split their kernel time alone is 2.7. Of the switches' time, the copy into custody and
its checksum take 4.7%, joining the frames 1.1%, and the copies of an egress whose arena is full 2%. The other user time is spread thinly, and no function has 1%.

## Reads of whole runs
A read of 44 KB made a run of 21 packets and one of 10, and its last partial frame went through the input file. After a run of the greatest size, a port now reads the largest multiple of that which fits 65 KB. Two loaded links at once on four cores took 3.7 and 4.0% less CPU time with it.
Copying a run's frames into one piece for the host's socket, instead of passing two pieces for each, changed that by +0.0 and +0.4%, and was dropped.

Saturated `small` on an EPYC virtual machine with 32 cores, six alternating rounds, from each of which the hypervisor took 20 to 276 core-seconds:

| | Gbit/s, median (range) | The switches' µs for each packet, median |
|---|---|---|
| 0.4.0 | 20.5 (16.5 to 23.9) | 12.2 |
| Before | 22.2 (18.9 to 27.3) | 10.8 |
| Reads of whole runs | 23.5 (18.9 to 27.7) | 10.8 |
| One piece for a write | 22.2 (17.9 to 24.9) | 11.0 |
| Both, and [pieces of 42 packets](tcp-runs.md#filling-the-datagrams) | 21.8 (18.3 to 26.7) | 10.8 |
| The mesh without a protocol | 32.0 (26.5 to 34.2) | 9.8, with its hosts |

So none of these shows on 32 cores, and the fabric carries about 70% of the mesh. In a profile on four cores, system calls were two thirds of the switches' time, and no function in user space had over 1.1%. 90% would need a quarter less in all, which is most of the user time.
