# Held packets did not follow their prefix to another host

- **Found by:** a model's independent test of host ports.
- **Symptom:** a host left, and `apply` gave its prefix to a connected one. All 500 waiting packets were given up 5 s later, with ICMP errors for an address that worked.
- **Cause:** a recovery restored the destination that a packet had when it was accepted.
- **Fix:** it looks the address up again for each packet that was never transmitted. The first window of packets stays with the former host: a copy may have reached it, and no record proves otherwise.
- **No fix exists without an answer:** The ingress ToR has the same state whether its copy was lost or was written to the former host, so it acts alike in both cases. Sending it to the new owner repeats the packet in the second, and a duplicate ranks above this counted loss. One report of a disconnected host proves too little as well, since a copy on its way is delivered if the host returns.
- **Failed attempts:** Both ran against the transport classes in virtual time.
  1. The recovery redirects transmitted packets too. A packet that the former host had received arrived again at the new one.
  2. A revocation in the present formats. After a report that the host is disconnected and has no copy, a request raises `base` above the packets. If its answer has the same `connection_count`, none was written, and the packets go to the new owner. That works without a further fault, and also refuses a delayed copy. It broke three promises:

| Event | Result | What it would need |
|---|---|---|
| The egress ToR restarts, and the host returns before a delayed copy arrives | A duplicate: the delivery log stores `base` only with the next write | A stored revocation, and a report that says so, since an older ToR gives the same answer without one |
| The ingress ToR restarts before the answer | The packet counts as confirmed, and no host has it: reports show all below `base` as resolved | A mark in the packet's custody record |
| The flow has a later packet | It reaches the new owner first | A wait for the former host's rack, which lasts `hold_timeout` if that is down |

- **Cost:** one lookup for each recovered packet, if the topology has prefixes.
- **Test:** `PrefixMoveTest.PacketThatWasNeverTransmittedFollowsItsPrefix`. `PacketThatTheFormerHostHasReceivedIsNotRepeated` refuses the first attempt. `TransmittedPacketStaysWithoutAnAnswer` shows the limit.
- **Later:** with an answer, a [seal](../prefix-moves.md#recalling-transmitted-packets) lets transmitted packets follow too: `PacketThatADisconnectedHostHasMissedFollowsItsPrefix`, `RecallTest`.
