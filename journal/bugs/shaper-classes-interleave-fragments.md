# A receiver discarded the datagrams of many shaper classes

- **Found by:** a model's independent test of host ports.
- **Symptom:** of 128 datagrams of 60,000 bytes to 16 addresses of one host, 19 arrived. Four protocols, or the flows of [a raw TCP socket](raw-socket-fragments-reordered.md), lost datagrams too. Every fragment counted as `delivered`.
- **Cause:** the shaper's classes take turns within a datagram, and the port's queue kept that order. Linux counts `ipfrag_max_dist` for each source, whatever the destination address and protocol.
- **First fix:** a shaped host's datagram leaves the port's queue only once its last fragment is there, so the number of classes does not matter. Its flow waits behind it, and other flows pass. The wait ends with the flow's next packet, or after a time without a fragment.
- **Failed attempts:** ending the wait of only the datagram that had taken half of `hold_timeout` lost 2 of 64 datagrams of 16 protocols at 2 Mbit/s, which had lost none: whole datagrams came between its fragments. Now no datagram waits for a time after that. Not built: one class for each destination host, in which a ping would wait behind UDP.
- **Cost of that:** a fragmented datagram is stored and forwarded, which adds its transfer time. One without its last fragment waits up to 200 ms and 128 frame times. The wait is omitted for [reordered datagrams](reordered-datagram-waits.md), on [slow links](fragment-wait-backlog-expires.md) and beside [many incomplete datagrams](lone-fragments-fill-tap-queue.md). The shaper's order remains where a datagram takes over half of `hold_timeout`, and among raw TCP flows that a fragment without known ports [has joined](fragment-joins-tap-flows.md). Higher reassembly limits for those were a [failed attempt](receiver-limits-discard-fragments.md).
- **Fix:** the shaper and the wait are gone. The port stops reading other queues' fragments once 24 of them have passed an incomplete datagram. See [Pausable ports](../pausable-ports.md).
- **Test:** `test_fragmented_datagrams_of_many_queues_are_reassembled` and `TapQueueReaderTest.DatagramsOfAllQueuesStayWithinTheReassemblyDistance`.
