# A run stopped draining while packets still arrived

- **Found by:** models' independent tests of overload and of verdicts.
- **Symptom:** An incast of 46,500 small flows completed, and then `accounting` failed with packets in custody. So did a simulation whose ToR resumed
  just before the end.
- **Cause:** `run` and `simulate` drained for a fixed time. In the incast, every overdue flow also sent its own queries: 350,000 packets.
- **Fix:** The deadline moves with each arrival, and in `simulate` with each fault. A host sends a destination four queries in an interval, and more
  only after an answer has ended a flow.
- **Failed attempts:** Keeping two `hold_timeout`s: after a long pause, a running ToR delivered its last packets after four. It now gets eight.
- **Cost:** After a loss of many flows to one host, most are known to be incomplete one query interval later.
- **Test:** `test_backlog_after_the_last_fault_is_drained`, `RemoteProgressTest.QueriesDoNotMultiplyABacklog`.
