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

## The campaign
`--variant runs` repeats packets' headers and forces runs of up to 63 on links of any rate. It found that each restart of a ToR let its buffers grow by a run, also a TCP run: the recovery took the part of a run beyond the ingress buffer for the legacy of a larger configuration.

## Results
Real processes on four shared cores, `bench/link_capacity.py`, one run each: saturated `small` took 7.4 µs of the switches' CPU time for each packet without runs, 5.2 with them, and 6.0 in 0.4.0.
