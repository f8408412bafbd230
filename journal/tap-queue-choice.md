# Which packets of a TAP host are paused

A packet other than TCP takes either a pausable queue, a FIFO that blocks its socket, or the unpaused queue, which the ToR always reads and where the largest flow loses. A flow that uses both at once is reordered, as [a tester showed](bugs/bridge-detaches-packets-from-sockets.md). Only the first two options and the last were built.

| A packet is pausable if | Result |
|---|---|
| it has the host's address or no ingress device (0.5.0) | In order. A masqueraded flood filled the FIFO, and a socket lost up to 634 of 1,000 datagrams |
| it has a socket | 231 of 3,000 late and 14,688 of 20,000 lost on a flooding bridge. The wrong guess was that a sender's packets all have a socket, or none |
| its flow slot says so, which changes only while empty | In order. But a socket follows a flood of its slot into the unpaused queue, as in a tunnel, and loses. After drops in the kernel, a slot stays occupied until the port is idle, so a flood of many flows would end all pauses |
| it has a socket, and the ToR reads earlier unpaused frames first | The ToR cannot tell that none is left: a ring can be empty while its qdisc is not |
| **it has no ingress device, or crossed a bridge with the host's address, or its source has had a socket** | Chosen |

The first two conditions hold for all packets of a flow. `pkt_type` tells a bridged packet from a routed one, also behind NAT. The third is for bridged containers with other addresses. It is kept by source, so that all fragments agree, changes only while the ToR has read all of that source's frames, and never changes back.

Packets without a socket can now enter a pausable queue, so they need a bound there. A steering program cannot drop, and so sends the excess to a queue that the ToR discards. The bound is 65,536 frames, the FIFO of 0.5.0. With 4,096, a tunneled flood would delay others a sixteenth as long, but a detached socket would lose bursts that 0.5.0 delivered, and loss ranks above delay. Nothing that the program can read tells those two apart, because a tunnel clears the ingress device.
