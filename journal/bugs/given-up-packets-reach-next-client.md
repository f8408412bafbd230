# Packets that had been given up reached a port's next client

- **Found by:** a model's independent test of custody.
- **Symptom:** a client stopped reading, and closed. The next one connected 10 s after its packets were given up, and got 9 to 133 of them, or all 261 if the sender's ToR had started empty meanwhile.
- **Cause:** packets that had been staged for the former connection were not checked against `base` again. A takeover forgot the former owner's `base`.
- **Fix:** `HostPort::Transmit` checks those packets too, and `Egress` keeps a replaced owner's cumulative sequence while the port has packets.
- **Cost:** none.
- **Test:** `BaseTest.QueuedCopyThatAnEarlierIngressGaveUpIsNotDeliveredAfterATakeover` and `NextClientTest.GetsNothingThatWasGivenUp`.
