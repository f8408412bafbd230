# After a local crash in a partition, `apply` took a remote rack for removed

- **Found by:** a model's independent test of operator commands.
- **Symptom:** a local switch crashed and started again during a short partition. `apply` then removed a rack of the other side at once, and its 500 accepted packets timed out.
- **Cause:** the crash emptied the switch's map, and the link ends of a missing entry counted as removed from the topology.
- **Fix:** a missing entry proves nothing. The link's other end decides, and keeps it for `hold_timeout`.
- **Rejected design:** filling missing entries from the other local maps fails if all local switches have crashed.
- **Cost:** a rack that no local switch has heard of is removed only `hold_timeout` after its neighbors have started.
- **Test:** `test_crash_of_a_local_switch_in_a_partition_proves_no_removal`, `test_rack_that_has_never_run_is_removed_after_hold_timeout`.
