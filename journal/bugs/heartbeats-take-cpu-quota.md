# Under a CPU quota, heartbeats stopped delivery

- **Found by:** an independent tester, a model.
- **Symptom:** `medium` with 30% of its idle CPU time delivered none of 3,840 packets in 30 s. 0.4.0 delivered all.
- **Cause:** Each heartbeat thread could preempt for 1/400 of the elapsed time, which for 112 switches is 28% of a core. The threads made the batches late, and late batches kept the threads sending. Beyond that credit a thread still had the weight of a batch.
- **Fix:** Only the batches earn an ordinary thread's credit. Without it, and beside late neighbors, the heartbeats are [suspended](../control-budget.md#cpu-time).
- **Test:** `HeartbeatBudgetTest`, and `HeartbeatThreadTest.ThreadWithoutCreditSendsOnlyStreams`.
- **Open:** Delivery still pauses for longer than in 0.4.0 when the shortage begins. [A second fix](../control-budget.md#a-quota-again) halved that pause; its test is `OrdinaryThreadThatWaitsForACoreIsSuspendedAfterTwoRuns`.
- **Cost:** On a machine with almost no CPU time for over 32 probe periods, switches without a real-time policy lose their links between their batches, as in 0.4.0.
