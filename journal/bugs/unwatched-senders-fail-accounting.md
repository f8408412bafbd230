# Other programs' packets from before the run, or from an added rack, failed `accounting`

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** If they still arrived at a host of the run at its end, the arrivals exceeded the deliveries.
- **Cause:** That difference is undecided only if other ports accepted packets, and only those of the starting racks during the run were counted.
- **Fix:** The evidence also has the other ports' custody at the start, and what the ToRs that `apply` added have accepted.
- **Cost:** None.
- **Test:** `OtherTrafficTest.OtherPacketsFromBeforeTheRunLeaveOnlyTheirDeliveriesUndecided`, `PacketsOfAnAddedRackLeaveOnlyTheirDeliveriesUndecided`, `test_run_counts_the_packets_of_a_rack_that_apply_adds`.
