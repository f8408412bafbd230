# A created TAP device reorders a routed IPv6 flow with fragments (open)

- **Found by:** an independent tester, a model.
- **Symptom:** a routed container sends one UDP flow, in which every fourth datagram has 1,600 bytes. The router has connection tracking, and a packet capture on the container's veth. 2,054 to 2,574 of 8,000 datagrams arrive after a later one; in 0.5.0, 1,465 to 2,709. It also happens behind NAT, and not without tracking.
- **Cause:** `CheckPausable` takes a packet without `ingress_ifindex` for the host's own. Linux [appears to clear that field](routed-ipv6-changes-lane.md) in such fragments, so they take a pausable queue, and the flow's other packets `kUnpausedQueue`.
- **Tried:** an IPv6 packet without that field is pausable only with the host's own source. None was late without NAT, but 2,941 with it. It also fails `FlowKeepsItsQueueWhenItsPacketsLoseTheirSocket`, so it was not kept.
- **Not tried:** letting the first packet of a flow decide for all that follow while any is unread.
- **Test:** the expected failure `RoutedIpv6FlowKeepsItsQueueWithoutItsIngressDevice`, which gives the steering program both kinds of packet.
