# A loss reason that a run shared with another program failed `accounting`

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** The run lost 220 packets to a scheduled pause. Another program on its ToR later lost 7 for the same reason, and all 227 counted as unexplained.
- **Cause:** One unexplained rise of a reason's counter made its whole count unexplained, which then exceeded the other ports' losses.
- **Fix:** Each poll also dates the part of a rise that exceeds what the other ports lost in that poll. An unexplained rise of that part fails, however much the others lose at other times. Explained rises no longer count against the other ports.
- **Cost:** Each poll reads the run's ports twice more. Without counters by port and reason, the verdict is `not_exercised`, not `pass`.
- **Test:** `OtherTrafficTest.ExplainedLossesOfTheRunDoNotCountAgainstOtherLossesOfTheSameReason`.
