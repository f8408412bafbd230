# A long fallback period ended healthy sessions

- **Found by:** a model's independent test of routing.
- **Symptom:** With `max_probe_period` above `hold_timeout`, four healthy links lost 200 sessions in 25 s.
- **Cause:** The session's timeout had a margin of five configured periods.
- **Fix:** The margin follows the longer of the two ends' current periods.
- **Cost:** After a fallback, a dead link is removed that much later.
- **Test:** `LinkExpiryTest.FallbackToAPeriodAboveHoldTimeoutKeepsSessions`. The campaign could not see the bug, since no scenario set `max_probe_period`; `CheckProbeFallback` now does.
