# `balance` passed uplinks at 100% and 0% for 1,015 periods

- **Found by:** an independent tester, a model.
- **Symptom:** A fault file changed one link's rate by 0.01% every 100 periods.
- **Cause:** The limit of 200 periods applied to steps of the load, but not to faults, drains or unplanned pauses.
- **Fix:** It applies to all. Exempting only faults that moved load was rejected, since a flapping link would exempt for ever. `FaultOnThePathsSuspendsCheckForFiftyPeriods` expected an exemption within a violation of 260 periods, and now uses a shorter one.
- **Test:** `NoFaultExemptsTwoHundredPeriodsInARow`.
- **A regression:** A tester of the fix raised a full link's rate a hundredfold for 5% of the time, and `balance` took it for idle. A link that is cold only by its mean rate, and not by its lowest, now counts as unobserved. Using the lowest rate alone gave `pass` without judging a window (`ShortPeaksOfAFullLinksRateMakeItNoAlternative`).
