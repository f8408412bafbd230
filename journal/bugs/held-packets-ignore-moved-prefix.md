# Held packets did not follow their prefix to another host

- **Found by:** a model's independent test of host ports.
- **Symptom:** a host left, and `apply` gave its prefix to a connected one. All 500 waiting packets were given up 5 s later, with ICMP errors for an address that worked.
- **Cause:** a recovery restored the destination that a packet had when it was accepted.
- **Fix:** it looks the address up again for each packet that was never transmitted. The first window of packets stays with the former host: a copy may have reached it, and no record proves otherwise.
- **Cost:** one lookup for each recovered packet, if the topology has prefixes.
- **Test:** `PrefixMoveTest.PacketThatWasNeverTransmittedFollowsItsPrefix`. `KnownIssueTest.TransmittedPacketFollowsItsPrefix` shows what remains.
