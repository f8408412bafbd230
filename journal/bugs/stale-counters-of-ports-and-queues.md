# An added host had the counters of a removed one, and a dead switch kept its class queues

- **Found by:** an independent tester, a model.
- **Symptom:** A host without a client had 101 `sent_frames`. A dead switch had `queue_bytes` 0 and `class_queue_bytes` 2,934.
- **Cause:** Host counters are indexed by port. `ClearGauges` lacked the classes.
- **Fix:** `apply` clears a port's counters, and the commits that use them as offsets, before the running ToR gains it. Clearing them at the removal would take them from a rollback. A port that is added to a dead ToR keeps them, since its next start may repeat a commit.
- **Test:** `test_added_host_has_no_counts_of_a_removed_one` and `test_dead_switch_has_no_queue_in_any_class`.
