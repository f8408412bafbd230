# Machines that did not see each other drained all paths

- **Found by:** a model's independent test of operator commands.
- **Symptom:** while the ToRs' machine paused for 1 s, each of two spines was drained on its own machine. Both commands exited with 0, and no path was left.
- **Cause:** a switch that is cut off has a stale map, in which the other spine is not drained.
- **Fix:** `drain` needs a machine that reaches most racks, or half of them and the first. Only one side of a partition can.
- **Failed attempts:** keeping each unreachable neighbor connected refuses harmless drains beside any dead machine. Treating all unreachable switches as one node lets both sides drain. The rule first held for `apply` too: a spine's machine then could never apply a file that had removed its links at their other ends, and a rollback could not finish. It also took drained links for a partition.
- **Cost:** the smaller side cannot drain until the others return, or `apply` removes their racks.
- **Test:** `test_machine_that_is_cut_off_drains_nothing`, `test_drained_links_are_no_partition`, `test_machine_without_links_applies_the_file_that_removed_them`.
