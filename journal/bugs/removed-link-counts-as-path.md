# A link that another machine had removed counted as a path that is down

- **Found by:** a model's independent test of operator commands, for a switch that is cut off. A test of the fix showed that no switch need be.
- **Symptom:** `apply` on one machine removed a rack's link, and another machine then drained or removed the rack's other link while that was down. After the repair the rack had no path.
- **Cause:** a link that a remote entry does not list counted as failed, and so as repairable. A switch that is dead or cut off floods no removal at all.
- **Fix:** `drain`, and `apply` on a machine with a ToR, repeat the check without the links that a remote entry omits, and without the unreachable switches of reachable machines. Both the graph before and the one after lack them, so racks that depend on them anyway cause no refusal.
- **Failed attempts:** the rule for [drains](stopped-switch-hides-drain.md), that the switch must be able to flood, cannot hold for `apply`: a switch whose links the other machines have removed is separated for good. It was [tried for whole machines](partitioned-machines-drain-all-paths.md). Leaving out every unreachable switch would refuse to drain a link of a stopped machine's rack. Two rules for a ToR that is cut off each passed the expected failure. Refusing to withdraw its links from another machine also refused the `drain` and the `apply` of just one of its two failed links, which an operator needs for the repair. Refusing an `apply` on its own machine, unless it can flood, kept separated racks from moving to a switch of their own (`test_side_with_all_racks_that_stay_needs_its_own_path`).
- **Cost:** a rack whose paths are all down keeps its link until such a switch is repaired. In 83 random rollouts, 53 of them beside killed switches, the refusals were the same as before.
- **What that left open:** a ToR that was cut off flooded no removal, a machine that became unreachable after its `apply` looked like a stopped one, and a machine without a ToR skipped the check. [Recorded drains](../recorded-drains.md) replaced these rules, and close all three.
- **Test:** `test_link_that_a_separated_switch_has_removed_is_no_path`, `test_apply_counts_on_no_link_that_a_separated_switch_has_removed`, `test_link_that_another_machine_has_removed_is_no_path`, `test_link_of_a_stopped_machine_is_drained`, `test_link_that_a_separated_tor_has_removed_is_no_path`, and `tests/system/test_drain_record.py`.
