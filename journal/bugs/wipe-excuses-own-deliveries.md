# A wipe excused any count of that ToR's deliveries

- **Found by:** a model's review of the [loosened checks](../loosened-checks.md).
- **Symptom:** `accounting` passed if a wiped ToR, or one that was dead at the end, counted deliveries that never reached its hosts.
- **Cause:** the excuse for [a write that a wipe interrupts](wipe-undercounts-delivered.md) had no bound and no sign, and outlived that fault.
- **Fix:** a wiped ToR's `delivered` must equal the arrivals. At a ToR that stays dead it may only be short. Three real runs with 200 wipes each were exact.
- **Cost:** none. Results of earlier releases have no count for each rack, and keep their verdicts.
- **Test:** `HiddenViolationTest.DeliveriesMayBeShortOnlyAtATorThatStaysDead`.
