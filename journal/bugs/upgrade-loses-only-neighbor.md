# An upgrade that lost a neighbor without another path succeeded

- **Found by:** a model, as the cost of [an earlier fix](remote-failure-keeps-restart-drained.md).
- **Symptom:** `restart` exits with 0, and the neighbor stays unreachable.
- **Cause:** From this machine, a neighbor that has failed looks like one that the new program cannot reach.
- **Fix:** The previous program decides: the switch returns to it, and the upgrade fails if the link then comes up. Otherwise the switch is upgraded again.
- **Cost:** Two more handovers and about `hold_timeout`, only if such a neighbor is lost during an upgrade.
- **Test:** `test_upgrade_that_loses_a_neighbor_without_another_path_is_undone`.
