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
Between machines there is none by default: the loss of one of its 22 datagrams would lose it all.

Only TCP from TAP ports makes runs. A stream host's frames are already cut, and a TAP device before Linux 6.2 takes no run of UDP in one write.
