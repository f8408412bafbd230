# Packets from before a run failed its `accounting`

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** a run that followed an interrupted one within `hold_timeout` failed, because a ToR gave up the first one's packets.
- **Cause:** packets held at the start explained a count only beside other programs' input.
- **Fix:** a count of at most that many leaves the verdict `not_exercised`. `order` still judges the run's own packets.
- **Cost:** none.
- **Test:** `OtherTrafficTest.LossesAreUndecidedOnlyUpToThePacketsHeldAtTheStart`.
