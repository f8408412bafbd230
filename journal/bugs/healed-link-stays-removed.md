# A healed link stayed removed until its first echo

- **Found by:** a model's independent test of the core.
- **Symptom:** After a long cut of a lossy link, packets that were sent after the heal were dropped.
- **Cause:** The handshake's time limit counted from the last echo, so it had expired before the first hello arrived.
- **Fix:** The first datagram after a removal by silence starts that limit again.
- **Cost:** None.
- **Test:** `LinkExpiryTest.FirstHelloEndsARemovalOfAnyLength`.
