# A ToR with a TAP port exited at the task limit

- **Found by:** a model's independent test of the environment.
- **Symptom:** when other programs used up `RLIMIT_NPROC` or `pids.max` for a second, every ToR with an active TAP port exited.
- **Cause:** the port reads its kernel drops on a new thread every 100 ms, and nothing caught the failure to create one.
- **Fix:** without a thread, the query runs on the ToR's own. `suvi down` deletes devices in the same way.
- **Cost:** at the limit, the ToR can wait for the kernel's RTNL lock.
- **Test:** `tests/system/test_tap_task_limit.py`.
