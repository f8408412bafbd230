# The shaper reordered the fragments of a raw TCP socket

- **Found by:** a model's review of [an earlier fix](reset-overtakes-data.md).
- **Symptom:** a raw socket began with DF and the identification 0, and then sent fragments that it had built. Its datagrams arrived out of order.
- **Cause:** such a socket is classed by ports, like the kernel's own, but its fragments went to the class of packets without ports.
- **First fix:** its first fragments are classed by ports too. A later one follows its first, or the socket's previous packet if it is sent before that.
- **Failed attempts:** one class for the socket needs a field that tells it from the kernel's, and eBPF can read none. Telling them apart by a first packet of over 120 bytes passed the last-first test, but split a flow that two raw sockets send: the second's short packet passed 97 of the first's 100.
- **Cost of that:** a second map for each namespace. A fragment that is sent before its first has no known flow, so it keeps its order only if the socket's previous packet is of that flow. That stays open: the filter must choose a class before the ports are known, and cannot hold a packet. In the direct queue, the fragment would pass its flow's earlier packets. The fragments of such a socket's flows [take turns](shaper-classes-interleave-fragments.md).
- **Fix:** all TCP has one FIFO in the device, so nothing needs its ports there. In the port, a destination's fragments leave in the order of reading.
- **Test:** `test_fragments_of_a_raw_socket_that_began_like_the_kernels_stay_in_order` and `test_last_first_fragments_of_a_raw_socket_with_several_flows_stay_in_order`.
