# A namespace discarded datagrams that had not waited

- **Found by:** models' independent tests of host ports, and a model's reading of the port's queue.
- **Symptom:** four threads on one UDP socket, beside four other sockets, lost 38 of 394 datagrams. Beside later fragments without a first, 16 flows of a raw TCP socket lost 47 of 48. Every fragment counted as `delivered`.
- **Cause:** wherever the [wait for the last fragment](shaper-classes-interleave-fragments.md) does not apply, over 64 fragments can come between two of one datagram, and Linux then discards it (`ipfrag_max_dist`).
- **Failed attempts:** a distance of 2,048 fragments and 32 MiB for reassembly in each new namespace. Neither case then lost a datagram, but a model's independent test received spliced ones. It sent 2,800-byte datagrams without checksums from 64 connected sockets, at 200 Mbit/s into a path of 100 Mbit/s for 8 s. Overload drops single fragments, and each connected socket has its own identification counter, so a stale fragment was joined with another socket's datagram: 78, 92 and 112 times in about 35,000 datagrams, against none at the default limits. With checksums, the receiver discarded 32, uncounted, against 11 and 1. The 32 MiB alone still spliced 10 in one of three runs. Both limits were undone, because wrong bytes are worse than a loss, although that test receives only 14,000 to 19,000 datagrams without them. With only the distance raised, 48 raw TCP flows lost 92 of 144 datagrams to the limit of 4 MiB. In the port's queue, serving first any recent flow that continues with a later fragment met the bound of `InterleavedDatagramsOfOneFlowStayWithinTheReassemblyDistance`, but the four threads still lost 16 of 392 datagrams at the default limits. Not built: no limit on the distance, which protects a partial datagram from the fragments of a later one with its identification.
- **Fix:** the host's queues no longer take turns within a datagram, and the port keeps the order in which it reads a destination's fragments. See [Pausable ports](../pausable-ports.md).
- **Test:** `test_raw_tcp_datagrams_beside_fragments_without_known_ports_are_reassembled` and `TapFragmentTest.InterleavedDatagramsOfOneFlowStayWithinTheReassemblyDistance`.
