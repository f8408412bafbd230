# Under a CPU quota, heartbeats stopped delivery

- **Found by:** an independent tester, a model.
- **Symptom:** `medium` with 30% of its idle CPU time delivered none of 3,840 packets in 30 s. 0.4.0 delivered all.
- **Cause:** Each heartbeat thread could preempt for 1/400 of the elapsed time, which for 112 switches is 28% of a core. The threads made the batches late, and late batches kept the threads sending. Beyond that credit a thread still had the weight of a batch.
- **Fix:** Only the batches earn credit, and without it the heartbeats are [suspended](../control-budget.md#cpu-time).
- **Test:** `HeartbeatBudgetTest`.
- **Open:** Delivery still pauses for about 10 s when the shortage begins, and [with a tenth of the idle CPU time](../control-budget.md#a-deeper-shortage) stays far below 0.4.0's.
- **Cost:** A switch with almost no CPU time for over 32 probe periods loses its links between its batches, as in 0.4.0. Beside busy loops on all cores, [the longest delay rose from 10.7 to 15.3 s](../control-budget.md#a-shortage-that-other-programs-cause).
