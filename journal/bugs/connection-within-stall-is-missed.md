# A simulated ToR missed a connection within its stall

- **Found by:** the simulated campaign, `slow-checks` seed 9100002050, one of 12,000.
- **Symptom:** With a `hold_timeout` of 15 ms, a host was absent from 10.1 to 32.9 ms and from 34.9 to 56.4 ms. At 49.7 ms a sender gave up packets that had waited for 5 ms.
- **Cause:** The host's ToR was stalled during the connection in between. The simulator reported only open connections to the core, so the sender saw one absence. The real driver accepts a connection first, and then finds it closed: with a paused ToR process, the packets waited for the whole `hold_timeout`.
- **Fix:** The simulator reports such a connection too.
- **Test:** `CampaignSeedTest.ConnectionWithinAStallOfItsTorRestartsTheHoldTimeout`.
