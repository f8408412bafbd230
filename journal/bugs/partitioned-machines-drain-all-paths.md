# Machines that did not see each other drained all paths

- **Found by:** a model's independent test of operator commands.
- **Symptom:** while the ToRs' machine paused for 1 s, each of two spines was drained on its own machine. Both commands exited with 0, and no path was left.
- **Cause:** a switch that is cut off has a stale map, in which the other spine is not drained.
- **Fix:** a lasting withdrawal needs a machine that reaches most racks, or half of them and the first. Only one side of a partition can.
- **Failed attempts:** keeping each unreachable neighbor connected refuses harmless drains beside any dead machine. Treating all unreachable switches as one node lets both sides drain.
- **Cost:** the smaller side cannot drain or remove a link until the others return, or `apply` removes their racks.
- **Test:** `test_machine_that_is_cut_off_drains_nothing`.
