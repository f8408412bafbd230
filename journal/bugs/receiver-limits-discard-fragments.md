# A namespace discarded datagrams that had not waited (partly open)

- **Found by:** models' independent tests of host ports, and a model's reading of the port's queue.
- **Symptom:** four threads on one UDP socket, beside four other sockets, lost 38 of 394 datagrams. Beside later fragments without a first, 16 flows of a raw TCP socket lost 47 of 48. Every fragment counted as `delivered`.
- **Cause:** wherever the [wait for the last fragment](shaper-classes-interleave-fragments.md) does not apply, over 64 fragments can come between two of one datagram, and Linux then discards it (`ipfrag_max_dist`).
- **Fix:** a namespace that `netns add` creates allows 2,048 fragments, and has 32 MiB for reassembly. Neither case then lost a datagram. An attached namespace or a guest keeps its own limits, and stays open.
- **Failed attempts:** with only the distance raised, 48 raw TCP flows lost 92 of 144 datagrams to the limit of 4 MiB. In the port's queue, serving first any recent flow that continues with a later fragment met the bound of `InterleavedDatagramsOfOneFlowStayWithinTheReassemblyDistance`, but the four threads still lost 16 of 392 datagrams at the default limits. Not built: no limit on the distance, which protects a partial datagram from the fragments of a later one with its identification.
- **Cost:** up to 28 MiB more for a namespace with partial datagrams. After a lost fragment, the rest of its datagram can be joined with another socket's of the same identification for 2,048 fragments instead of 64; the transport's checksum rejects that.
- **Test:** `test_raw_tcp_datagrams_beside_fragments_without_known_ports_are_reassembled`, an expected failure with Linux's default limits. The tests of the wait restore those limits.
