# A routed IPv6 flow with fragments used two lanes

- **Found by:** an independent tester, a model, in [the lanes](../single-queue-lanes.md), before their release.
- **Symptom:** a routed container sent one UDP flow, in which every fourth datagram had 1,600 bytes, through a TAP device that existed before `up`. With connection tracking and a packet capture on its veth, 29 and 360 of 8,000 datagrams arrived after a later one, and 1,967 beside a paused ToR. Without either, or with IPv4, none did.
- **Cause:** `tc` showed the flow in two lanes. The classifier chose the routed lane by `ingress_ifindex`. Connection tracking reassembles a datagram, and Linux fragments a cloned IPv6 packet into new buffers, which lack that field. That last step is inferred, not traced.
- **Fix:** only IPv4 selects the routed lane. An IPv6 packet's lane depends on its headers alone.
- **The same mistake elsewhere:** [in the steering program](routed-ipv6-changes-queue.md), where it is open.
- **Test:** `RoutedIpv6FlowKeepsItsLaneWithoutItsIngressDevice`. The tester's case now has no late datagram (three runs).
- **Cost:** a routed IPv6 flood shares its destination's lane, like a bridged one, and can overflow it while it is slowed.
