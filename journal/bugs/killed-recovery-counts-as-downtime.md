# A recovery that was killed counted as downtime

- **Found by:** a model's review of the code.
- **Symptom:** A ToR was dead for 2.6 s of a `hold_timeout` of 3 s, and was killed again during its recovery. Its next start gave up all 2.5 million packets.
- **Cause:** A start measures the downtime from the last batch, and a recovery runs none.
- **Fix:** The [heartbeat thread](../heartbeat.md) advances that time in each probe period, unless the downtime before it was already too long.
- **Cost:** None.
- **Test:** `RecoveryClockTest.RecoveryEndsOnlyADowntimeWithinHoldTimeout`.
