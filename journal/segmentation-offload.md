# Segmentation offload on TAP ports

## Problem
One TCP flow through one ToR reached 2.05 Gbit/s on one core. Each frame cost a `read`, a `write` and a pass through the
receiver's TCP, and every second one an acknowledgment that took the same way back.

## Where to cut a large segment

| Option | For | Against |
|---|---|---|
| Carry 64 KB through the fabric | The least work for each byte | It holds a 100 Mbit/s link for 5 ms. Windows, buffers and counters count packets. A stream port and a capture need it cut anyway |
| Cut in the switch core | One copy fewer | The simulator and the wires would have to know about it |
| **Cut at the port, and join at the destination's port** | Everything behind the port sees ordinary frames | Two checksums and one copy for each frame |

`host_mtu=9000` on top of the offloads stands in for larger units in the fabric: it divides the per-packet work by six. Eight hosts
on 10 cores then reached 10.9 Gbit/s against 8.5. So carrying large segments could gain about a third at most, and was not built.
A profile of that run shows why: the largest items are the kernel's clearing of pages (14% of all CPU time) and its copies (10%)
for the four sockets that each byte crosses, and a fifth of the time is idle.

## What each change gains
One flow through one ToR on one quiet core, and the acknowledgments in an all-reduce at 100 Mbit/s:

| | Gbit/s | Data frames for each acknowledgment |
|---|---|---|
| 0.1.0 | 2.05 | |
| Cutting, and joining what one batch delivers | 6.3 to 7.0 | 2.2 |
| A frame without PSH also waits up to 1 ms for the rest of its segment | 7.2 | 4.0 |

The wait did not change the all-reduce's step time (1.26 with and without, on a disturbed machine), and adds about 1 ms to the
median of a Redis request that shares its hosts with elephants, but nothing to p99. The checksum took 12% of the ToR's time as a
loop over 32-bit words, and is now explicit vector code with an AVX2 clone.

## What the kernel does
- `hdr_len` in the virtio header of a read is the size of the buffer's linear part, so the port parses the TCP header itself.
- A write with `VIRTIO_NET_HDR_F_NEEDS_CSUM` is trusted. The port therefore checks each frame's TCP checksum before it joins it,
  and writes any other frame unchanged, for the kernel to check.
- A persistent device keeps its header size and offloads from its previous user, such as QEMU. Both are set at each open.
- Without `TUN_F_TSO_ECN` the kernel cuts a segment that has CWR, so the port needs no rule for that flag.
- A write can fail between two flows' segments, when the interface goes down. Frames that were written ahead of the failed one are
  remembered, so that none is delivered twice.
