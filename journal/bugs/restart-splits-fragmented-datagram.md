# A restart of the source ToR lost a fragmented datagram

- **Found by:** a model's independent test of host ports.
- **Symptom:** with a backlog of 12 UDP sockets in the port's queue, one datagram of 60,000 bytes was lost in 2 of 4 runs with three restarts, uncounted.
- **Cause:** the successor knew neither the flow of a half-sent datagram's remaining fragments nor that they were next, so whole datagrams passed them, and [the receiver gave up](interleaved-fragments-discarded.md).
- **Fix:** each stored frame has the ports of its flow. A recovered flow that begins with a later fragment is unfinished.
- **Cost:** none. The ports take four bytes of the slot's size field, which were zero.
- **Test:** `TapFragmentQueueTest.SuccessorFinishesAHalfSentDatagramFirst`.
