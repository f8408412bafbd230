# Packets to an absent rack looped through a gateway host

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** with three racks, each packet to the fourth subnet crossed the fabric 32 times, until its TTL expired.
- **Cause:** hosts route the fabric's network, a power of two, to their ToRs. The ToRs gave its unused part to the owner of 0.0.0.0/0.
- **Fix:** that part matches no prefix shorter than the network, and counts as `no_such_host`.
- **Cost:** a gateway host that serves such addresses needs a prefix for them.
- **Test:** `test_packet_to_an_absent_rack_does_not_go_to_the_gateway_host`.
