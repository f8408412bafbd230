# A poll within a ToR's commit failed `accounting`

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** In 5 of 72 runs in which the run and another program lost packets at once, one of the other's counted as the run's.
- **Cause:** A commit stores the reason before the port's count. After a poll between the two, the next saw a loss of the run without its reason.
- **Fix:** A poll that finds the ports' counts behind the reasons' expects one more loss of the run.
- **Cost:** If that loss was another program's, one unexplained loss of the run can leave the verdict undecided instead of failed.
- **Test:** `OtherTrafficTest.PollWithinACommitGivesTheRunNoLossOfAnotherProgram`.
