# Another host's `tap_kernel_drop` failed `accounting`

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** A kill of a ToR beside a sending TAP host gave "the ToRs refused 49 frames".
- **Cause:** The reasons of TAP ports were subtracted only if a port had refused frames itself, which a drop in the kernel does not count as.
- **Fix:** The evidence of other traffic has both reasons, since a run uses no TAP port. An overflow no longer leaves another refusal undecided.
- **Cost:** None.
- **Test:** `OtherTrafficTest.LossesOfTapPortsPassAndHideNoRefusalOfTheRun`.
