# A cut that is first read after a stop excuses the whole stop

- **Found by:** a model's independent test of a stopped `run`.
- **Symptom:** `run` was stopped, `apply` added a second uplink, and the first was cut 2.2 s later, just before `run` continued. No rack was ever cut off, yet about 150 `hold_timeout` losses passed `order` and `accounting`. A late cut of the only uplink does the same without `apply`.
- **Cause:** a wire's controls have no time stamp, so `ReadWireControls` dates a fault from its previous reading, before the stop and in the old topology.
- **Fix:** open; no code was tried. Dating the cut from the end of the stop would fail the losses of a real cut, as in `CutThatIsFirstReadAfterTheChangeExplainsALoss`. A time stamp in the controls changes the state format. The link's last arrival time could bound the start of a cut.
- **Test:** `KnownIssueTest.CutAtTheEndOfAStopExplainsNoEarlierLoss`.
