# A drained switch carried data after a restart

- **Found by:** models' independent tests of routing and of operations.
- **Symptom:** It took its full share for up to 5 periods.
- **Cause:** A starting switch withheld its grades, and superseded its previous entry with an empty one, which reads as not drained.
- **Fix:** A switch that starts drained, or with a drained or removed link, originates its grades in its first batch.
- **Cost:** One more flood at such a start.
- **Test:** `DrainedRestartTest.SwitchGetsNoData`.
