# A receiver discarded the fragmented datagrams of two protocols

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** beside UDP datagrams of 60,000 bytes to the same host, up to 40% of equally large pings were lost. Every fragment counted as `delivered`.
- **Cause:** the shaper's classes take turns within a datagram. The port's queue remembered [one unfinished datagram](interleaved-fragments-discarded.md), and began one that had not wholly arrived ahead of its backlog. Its table of open datagrams was indexed by the identification, so a ping could displace a UDP datagram, whose flows were then joined. With three protocols, two turns of the shaper alone exceeded 64 fragments.
- **Fix:** the queue serves all unfinished datagrams in turn, and keeps the host's order of fragments while one is incomplete. The table has exact keys. A turn of a class other than TCP has at most 28 frames.
- **Failed attempts:** without exact keys, one run in three still lost a datagram. Not built: one class for all protocols, in which a ping would wait behind UDP.
- **Cost:** above 170 Mbit/s, a backlogged class of UDP borrows as little as two thirds of what one of TCP does. More classes [need whole datagrams](shaper-classes-interleave-fragments.md). A fragment takes up to three searches among 64 entries.
- **Test:** `TapInputQueueTest.DatagramsThatArriveInTurnsStayWithinTheReassemblyDistance` and `test_fragmented_datagrams_of_three_protocols_are_reassembled`.
