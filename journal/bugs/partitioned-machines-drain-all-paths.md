# Machines that did not see each other drained all paths

- **Found by:** a model's independent test of operator commands.
- **Symptom:** while the ToRs' machine paused for 1 s, each of two spines was drained on its own machine. Both commands exited with 0, and no path was left.
- **Cause:** a switch that is cut off has a stale map, in which the other spine is not drained.
- **Fix:** `drain`, and an `apply` that removes links on a machine with a ToR, need a machine that reaches most racks, or half of them and the first. Only one side of a partition can. These gaps were closed later:
  - `apply` counted only the racks that stay, so both sides could have a majority. It now counts all racks, unless it reaches every one that stays, and keeps a path between them on its own side. Local ToRs count as reached even if only the other side joins them.
  - One local switch's map is stale for the local switches that the partition separates from it. A drained link in such an entry led to all racks, so a minority drained too. Each separated switch is now asked for its own map, and the links of a dead one lead nowhere.
  - A machine without a ToR cannot tell a partition from links that the others have removed, so it must be free to apply. `drain` therefore counts on no path through an unreachable machine on which no ToR need stay. No rollout needs a `drain`, so this rule can block none.
  - A drained link between other machines' switches counted as a partition. Its ends now flood whether it is healthy.
- **Failed attempts:** keeping each unreachable neighbor connected refuses harmless drains beside any dead machine. Treating all unreachable switches as one node lets both sides drain. The rule first held for every `apply`: a spine's machine then could never apply a file that had removed its links at their other ends, and a rollback could not finish. Exempting only machines without a ToR in the *new* file did the same to one that got its first. Without it for any `apply`, the smaller side removed the path that the other side's drain relied on.
- **Rejected design:** switches that use drained links as a last resort. A drain is promised to stay when the other paths fail, and the operator may be working on that link.
- **Cost:** the smaller side cannot drain until the others return, or `apply` removes their racks. Nothing can be drained while the failure of transit machines separates two racks. A minority whose racks are joined only through the other side must add its own path before it removes the other racks. The map has one more grade, which is flooded when a drained link fails or recovers.
- **Test:** `test_machine_that_is_cut_off_drains_nothing`, `test_smaller_side_of_a_partition_removes_no_link`, `test_drained_links_are_no_partition`, `test_machine_without_links_applies_the_file_that_removed_them`, `test_partitioned_machine_without_a_tor_keeps_the_last_path`, `test_apply_that_removes_racks_needs_the_same_majority_as_drain`, `test_drained_links_of_another_machine_are_no_partition`, `test_drained_link_that_is_cut_is_a_partition`, `test_side_with_all_racks_that_stay_needs_its_own_path`, `test_stale_entry_of_a_local_switch_hides_no_partition`.
- **Later:** [recorded drains](../recorded-drains.md) replaced the exceptions for a minority and for machines without a ToR.
