# An uplink slower than its probes stopped flows

- **Found by:** a model's independent test of routing.
- **Symptom:** Flows delivered nothing while one of four uplinks ran at 8 kbit/s.
- **Cause:** Probes need no budget, so the link stayed live and never sent a record. A queued copy stands in for its retransmission.
- **Fix:** A link with waiting records that has had no budget for `queue_timeout` is graded lossy until it has some. Its queue moves, and every policy avoids it. If it is the only path, packets still wait until its rate rises.
- **Cost:** None.
- **Test:** `ImpairedLinkTest.UplinkThatItsProbesFillIsAvoided`.
