# `apply` deleted the packets of a ToR that had just crashed

- **Found by**: a model's independent test of operator commands.
- **Symptom**: `apply` removed a rack whose ToR was dead, and exited with 0. About 85 accepted packets never arrived, and no counter showed them.
- **Cause**: only running switches were asked whether their hosts could be removed. A rollback also created a dead switch's files anew.
- **Fix**: a dead ToR's state file answers instead, for its custody and for the input of each removed port: before the rollout, before its files are deleted, and before its configuration changes. A rollback keeps such a ToR's files.
- **Cost**: the operator must restart that ToR first.
- **Test**: `test_dead_rack_is_removed_only_without_packets` and `test_rack_that_crashes_with_packets_during_its_removal_stays` in `tests/system/test_host_removal.py`.
