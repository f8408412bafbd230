# Stalls after an `apply` did not extend an outage

- **Found by:** a model's second reading of the checker.
- **Symptom:** A correct run failed if every repaired path was stalled at the end of a long outage that followed an `apply`.
- **Cause:** Unplanned pauses were collected only until the `apply`, and the path search preferred a switch's snapshot to them.
- **Fix:** They are collected until the end of the run, and override the snapshot. A stall of a switch that the `apply` added, or one that outlasts
  the run, is still not recorded.
- **Cost:** None.
- **Test:** `OutageEvidenceTest.StallsAfterATopologyChangeExtendALongOutage`.
