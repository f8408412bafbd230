# A small UDP flow waits behind the others of its two namespaces (open)

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** 224 ms beside 8 elephants, where 0.3.0 took 1.7. One in 16 other destinations and protocols waits too: 230 to 270 ms for a ping at 10 Mbit/s.
- **Cause:** the shaper classes UDP by addresses only, which keeps [its order](shaper-reorders-flows.md), and hashes them to 16 classes.
- **Fix:** none. An eBPF table could give later fragments the class of their first, but classes take turns in the middle of a datagram, and [the receiver discards it](interleaved-fragments-discarded.md). 0.3.0 has such classes: with 12 sockets at 100 Mbit/s it lost 109 of 480 datagrams of 8,000 bytes, uncounted. A loss outranks this delay.
- **Failed attempts:** none was built. A quantum of one frame would keep 16 classes just under that limit, but would leave UDP little more than its guaranteed rate beside TCP. Only fragments need a common queue, but a flow cannot change its class without reordering while it has a backlog, and a filter does not see packets leave. For that reason, a table could not move a destination to an idle class either. With more classes, their guarantees would together exceed the link, and the ToR would drop the UDP of blocking sockets.
- **Test:** `test_udp_flows_with_one_destination_use_several_shaper_queues` and `test_udp_flows_with_different_destinations_use_different_shaper_queues`, expected failures. `test_fragmented_datagrams_of_many_sockets_are_reassembled` guards the conflict.
