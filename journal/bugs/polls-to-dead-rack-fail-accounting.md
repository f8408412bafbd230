# A run's own polls to a dead rack failed `accounting`

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** On two machines, a scheduled ToR kill gave "gave up 5 packets for the reason hold_timeout, which no fault explains".
- **Cause:** Polls go to a random host of the other machine, but the verdict knew only the racks with flows.
- **Fix:** The evidence lists the racks to which each rack sent such notices.
- **Cost:** None.
- **Test:** `test_polls_to_a_dead_rack_are_explained`, `LateFaultTest.OutageExplainsOnlyRacksThatWereSentTo`.
