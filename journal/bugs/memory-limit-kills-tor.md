# A backlog under a memory limit killed its ToR, and each successor

- **Found by:** a model's independent test of operations, in a guest with systemd.
- **Symptom:** With `MemoryMax=64M`, an 11 s pause of one ToR had the sending ToR killed for memory, 17 times in a row. Its rack stayed cut off, and 27,497 accepted packets undelivered.
- **Cause:** The custody file's growth checked only the file system's free space. A file on a tmpfs stays charged to the cgroup when its process dies, so no recovery had room.
- **Fix:** `MemoryBudget` lets the custody and input files grow only while the machine and each cgroup keep [a reserve](../../docs/custody.md#memory-limits) that grows with the ToR. One measurement gives a credit for up to 1 s. The cgroups of version 1 are read too, also for the CPU quota. In the guest, all accepted packets arrived and nothing was killed: at 28, 64 and 128 MB, with small packets, with the cgroup full of page cache, across a `restart` and a kill, under version 1, and with 85 MB left on the machine.
- **Failed attempts:** None was built. A fixed reserve stops every ToR once one has a backlog, and is too small for the recovery of many small packets. A share of the limit alone stops a fabric on a large, busy machine.
- **Cost:** One ToR's backlog takes at most about 40% of the memory that was available. Then its senders get backpressure, and a TAP host's excess is refused. Other programs can still exhaust the memory.
- **Isolation:** That backpressure at first stopped all hosts of the ToR, because one backlog took the last slot. The slots for full packets now grow a sixteenth ahead of their use. Once they cannot, a port may add a packet only while it has fewer than four times the free slots, so the backlog's senders pause and the others go on. A fixed reserve for each port would have cost 100 MB in an idle fabric of 256 ToRs, and would not grow with the traffic. The cost is 6% more RAM for a backlog of full packets, and up to twice its size while it drains. With 1 MB free, one TCP connection carried 98 Mbit/s instead of 112, in single runs on a busy machine.
- **Sizing:** The manual's first formula omitted the fixed reserve, and a backlog's RAM exceeds its bytes: 20 MB held 1.2 MB of packets where it promised 3.2. A ToR's resident size is 8.4 MB plus 1.23 times its full packets, and counts once as used and once as reserved. With an eighth of the limit reserved too, that needs 8/7 × (idle size + 12.4 MB + 2 × the backlog's RAM).
- **Test:** `test_memory_limit_is_backpressure_and_page_cache_is_not`, `MemoryBudgetTest` and `FakeCgroupTest`. For the isolation, `test_backlog_at_the_memory_limit_stops_no_other_host` and `BacklogInFullMemoryLeavesSlotsToOtherPorts`.
