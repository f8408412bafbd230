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
As for TCP runs: at most 50 µs on the slowest link, and half of the channel's window. Between machines a run must also fit one datagram, so it needs an `underlay_mtu` of at least twice the host MTU and 256 bytes.
A discovered MTU is not used, since a ToR knows only that of its own links. The network model makes no runs, because its CPU time is free.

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
So runs cost small flows 2.6% of their p99 where CPU time is free. Each link stores a whole run before the next begins; wires that let it begin with the first packet would return most of that, and were not built.
At 10 Gbit/s, in one seed whose small flows already had a p99 of 12 ms without runs, it rose to 28 ms with runs of 21. That is unexplained.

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
