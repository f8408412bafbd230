# Machines that did not see each other drained all paths

- **Found by:** a model's independent test of operator commands.
- **Symptom:** while the ToRs' machine paused for 1 s, each of two spines was drained on its own machine. Both commands exited with 0, and no path was left.
- **Cause:** a switch that is cut off has a stale map, in which the other spine is not drained.
- **Fix:** `drain`, and an `apply` that removes links on a machine with a ToR, need a machine that reaches most racks, or half of them and the first. Only one side of a partition can.
- **Failed attempts:** keeping each unreachable neighbor connected refuses harmless drains beside any dead machine. Treating all unreachable switches as one node lets both sides drain. The rule first held for every `apply`: a spine's machine then could never apply a file that had removed its links at their other ends, and a rollback could not finish. Exempting only machines without a ToR in the *new* file did the same to one that got its first. Without it for any `apply`, the smaller side removed the path that the other side's drain relied on.
- **Still open:** the map does not show whether a drained link between two other machines' switches is up, so it counts as a partition; `test_drained_links_of_another_machine_are_no_partition` is an expected failure. So is `test_partitioned_machine_without_a_tor_keeps_the_last_path`: such a machine must apply a file whose links the others have removed, which looks like a partition, so it can remove the path that a drain on the other side relies on.
- **Cost:** the smaller side cannot drain until the others return, or `apply` removes their racks.
- **Test:** `test_machine_that_is_cut_off_drains_nothing`, `test_smaller_side_of_a_partition_removes_no_link`, `test_drained_links_are_no_partition`, `test_machine_without_links_applies_the_file_that_removed_them`.
