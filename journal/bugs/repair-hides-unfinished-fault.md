# A repair hid the link fault of a killed command

- **Found by:** a model's reading of the journal.
- **Symptom:** A command died between the two log entries of a cut, and the link was healed later. The cut was in no result, so its losses failed the run.
- **Cause:** Only the controls at the end of the run decided whether the fault had taken effect.
- **Fix:** Each poll reads the controls while such an entry is open, and a later fault of the same kind closes it. If `run` is stopped from the cut until the repair, the fault is still missed, and the run fails.
- **Test:** `LoggedOutageTest.CutOfAKilledCommandIsRepaired`; `LaterCutDoesNotCountFromAKilledCommandThatChangedNothing` guards against a new exemption.
