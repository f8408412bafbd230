# A masqueraded flow lost packets in a short pause of its ToR

- **Found by:** an independent tester, a model, in [the fix for translated floods](translated-flood-fills-pausable-queue.md), before its release.
- **Symptom:** a container behind NAT, at 4,500 small datagrams a second, lost about 5,000 of 20,000 in a pause or kill of 2 s. 0.5.0 lost none.
- **Cause:** its packets had moved to the unpaused queue, whose FIFO had 4,096 frames instead of 65,536.
- **Fix:** that FIFO has 65,536 too. It fills only while the ToR does not run.
- **Test:** `test_routed_packets_outlast_a_pause_of_their_tor`.
- **Open:** the ToR then reads that backlog faster than a slow link takes it, and keeps 4,096 full-size frames or 24,000 small ones. The same test with 1,400 bytes is an expected failure. Reading only as space becomes free was not built: it needs a rule that tells a backlog from a flood, which must be read at once.
