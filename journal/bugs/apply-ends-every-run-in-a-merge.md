# After an `apply`, a merge took every machine's run for ended

- **Found by:** a model's second reading of the checker.
- **Symptom:** An early long outage excused any later `host_disconnected`, and `accounting` passed.
- **Cause:** The end of a machine's run was read from its link load, which ends at the `apply`.
- **Fix:** The merge keeps each part's duration.
- **Cost:** None.
- **Test:** `OutageEvidenceTest.TopologyChangeDoesNotEndTheRunOfAMachine`.
