# Held packets did not follow their prefix to another host

- **Found by:** a model's independent test of host ports.
- **Symptom:** a host left, and `apply` gave its prefix to a connected one. All 500 waiting packets were given up 5 s later, with ICMP errors for an address that worked.
- **Cause:** a recovery restored the destination that a packet had when it was accepted.
- **Fix:** it looks the address up again for each packet that was never transmitted. The first window of packets stays with the former host: a copy may have reached it, and no record proves otherwise.
- **Rejected design:** Not built. A report that the former host is disconnected proves too little, since a copy on its way is delivered if the host returns. The egress ToR would have to revoke the sequences and say which it has written, the ingress ToR to unnumber the rest in its custody file, and each flow's later packets to wait for both, or else overtake them. Without an answer, as in the test, a second destination risks a duplicate, which ranks above this counted loss.
- **Why the test's case has no fix:** Without an answer, the ingress ToR has the same state whether its copy was lost or was written to the former host. Sending it to the new owner repeats the packet in the second case.
- **What an answer would need:** A higher `base` revokes copies, but the reports after it show all lower sequences as resolved, and the delivery log stores it only with the next write. So the egress ToR must store the revocation, and the ingress ToR that it has asked: otherwise its next process counts unwritten packets as confirmed. Both need a new custody format. This was not built.
- **Cost:** one lookup for each recovered packet, if the topology has prefixes.
- **Test:** `PrefixMoveTest.PacketThatWasNeverTransmittedFollowsItsPrefix`. `KnownIssueTest.TransmittedPacketFollowsItsPrefix` shows what remains.
