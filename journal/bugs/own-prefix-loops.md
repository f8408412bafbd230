# Packets for a deleted container looped until their TTL expired

- **Found by:** an independent tester, a model.
- **Symptom:** 2,000 datagrams for an unused address of the sender's own host crossed its link 32 times each. The manual's router returned unused addresses of the fabric's network to the outside.
- **Cause:** The host's default route leads to the ToR, which returns whatever is in the host's prefix.
- **Fix:** A ToR that gets such a packet back, with a TTL that is lower by two, drops those of that pair of addresses for a second as `no_such_host`, with an ICMP error. That covers guests too. An `unreachable` route in the host would have overridden its own shorter routes, as on a gateway to an outside network. To drop the first packet would lose one that is older than the prefix's move to its sender. The manual's router gets an `unreachable` route.
- **Cost:** The packets of one round trip in each second return to the host once. A host that sends to its own prefix with several TTLs is taken for a loop.
- **Test:** `test_packets_for_an_unused_address_of_their_host_do_not_loop`, `test_router_of_the_manual_returns_no_packet_to_the_outside`.
