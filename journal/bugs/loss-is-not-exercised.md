# A run that lost packets exited with 0

- **Found by:** a model's review of the known bugs.
- **Symptom:** `order` and `accounting` were `not_exercised` beside a stall of the hosts, silent links between machines, or frames from before the run.
- **Cause:** The checker inferred an explanation, and took it for a reason not to judge.
- **Fix:** [The loss fails](../loss-verdicts.md), and the violation names the likely cause.
- **Test:** `LossInAStallFailsAndNamesOnlyALongStallOfTheDestination`, `LossInAPartitionFailsAndNamesItOnlyIfItCutAllPathsForTheHoldTimeout`, `EarlierFramesBesideUnreadOnesHideNoLoss`.
