# A wipe before a run excuses `input_lost` during it

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** `accounting` passed with 20 frames lost, 7 s after the wipe.
- **Cause:** The evidence does not date that counter.
- **Fix:** None; open.
- **Test:** `KnownIssueTest.WipeBeforeTheStartExcusesNoLaterInputLoss`.
