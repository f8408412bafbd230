# A translated or tunneled flood dropped the host's own datagrams

- **Found by:** three independent testers, models.
- **Symptom:** a container behind `masquerade` flooded a destination. A blocking socket of the host lost up to 634 of 1,000 datagrams to it, and the others waited up to 7 s.
- **Cause:** the steering program inferred a socket from the source address. The flood entered a queue that is paused, had nothing to block, and filled its FIFO.
- **Fix:** the program reads the packet's socket. Routing detaches a packet from its socket; a bridge or tunnel keeps it, so a bridged container is now paused whatever its address. A guest's packets belong to the socket of its own TAP device, whose buffer is 2 GB. That socket has no family, and counts as none.
- **The same mistake elsewhere:** a tunnel's flow can have packets of both kinds, and an overflow dropped that flow's oldest frame of either. It now drops only frames of the unpaused queue.
- **Test:** `test_forwarded_flood_in_a_tunnel_loses_only_its_own_packets`, `OnlyPacketsWithASocketArePaused`, `OverflowSparesThePausableFramesOfTheLargestFlow`.
- **Cost:** a bridged guest with the host's address loses UDP beyond 4,096 frames, as the manual says, and no longer beyond 65,536. In a tunnel, own and forwarded packets can pass each other; each inner flow keeps its order.
- **Later:** choosing by each packet's socket [reordered flows](bridge-detaches-packets-from-sockets.md), and was replaced.
