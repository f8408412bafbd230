# The MAC address of an IPv6-only host was not learned

- **Found by:** an independent tester, a model.
- **Symptom:** A host with only a SLAAC address got none of the packets of its prefix, until it sent one from that address. A guest with any address but `::2` missed 1.5 s of packets at each change of its MAC address, announced or not. All counted as `delivered`.
- **Cause:** A packet for a prefix names no address to solicit, so it went to the broadcast address, which a router does not forward. And a station was identified by its MAC address, so the same IPv6 address with a new one was refused as a second station.
- **Fix:** If the first request for such a packet stays unanswered, the gateway sends an echo request to all nodes, and learns from the reply. The solicited IPv6 address identifies the station.
- **Rejected design:** Learning from router solicitations and link-local sources. A bridge sends those too, which is [how it once took its guest's packets](../neighbor-resolution.md).
- **Cost:** The first packet for such a prefix waits 200 ms. A host that ignores both multicast echo requests and ARP must still send a packet first.
- **Tests:** `PortSearchesForTheRouterOfAPrefix`, `StationKeepsThePortWithANewMacAddress`.
