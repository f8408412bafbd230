# An uplink slower than its probes stopped flows

- **Found by:** a model's independent test of routing.
- **Symptom:** Flows delivered nothing while one of four uplinks ran at 8 kbit/s.
- **Cause:** Probes need no budget, so the link stayed live and never sent a record. A queued copy stands in for its retransmission.
- **Fix:** A link with waiting records that has had no budget for `queue_timeout` is graded lossy until it has some. Its queue moves, and every policy avoids it. Since it may be the only path, its records then get a quarter of its rate in addition. Probes reserve the emulated wire for at most 64 P ahead, and records for 128 P.
- **Failed attempts:** With the reserved quarter alone, records waited behind the probes' debt of 64 KB, and 4 of 20 packets were missing after 30 s. Without the bound for records, one batch of small ones reserved about 9 s at 1 kbit/s. In a model's independent test, their flow then stood for 7.2 s after the rate was restored; it now takes 0.24 s.
- **Cost:** Such a link exceeds its rate by a further quarter, and [delivers packets early](very-slow-link-delivers-early.md).
- **Test:** `WireTimingTest.BurstOnAVerySlowLinkHasBoundedStamps`, `ImpairedLinkTest.UplinkThatItsProbesFillIsAvoided`, `OnlyUplinkThatItsProbesFillStillDelivers` and `LinkThatItsProbesFilledDelaysNothingOnceItIsFast`.
