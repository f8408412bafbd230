# A wipe before a run excuses `input_lost` during it

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** `accounting` passed with 20 frames lost, 7 s after the wipe.
- **Cause:** The evidence did not date that counter.
- **Fix:** Its rises are dated like those of the loss counters. A wipe explains only those within 1 s of the ToR's start, plus its stalls.
- **Cost:** One optional field in evidence.json.
- **Test:** `InputLossTest`, `ExpiredExcuseTest.WipeExplainsOnlyTheCountsOfItsStart`.
