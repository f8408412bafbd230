# Suspended heartbeats took links down for no gain

- **Found by:** the author of the heartbeats' CPU budget, a model, before any release.
- **Symptom:** Beside busy loops on all cores, over 3,400 healthy link ends went down, against none in 0.5.0. A single starved switch lost its links too.
- **Cause:** The budget took late batches for proof that the heartbeats had their CPU time. A real-time thread takes its time from all programs, and one switch's heartbeats take almost none.
- **Fix:** [A real-time thread earns elapsed time](../control-budget.md#a-shortage-that-other-programs-cause), and [no switch with timely neighbors is suspended](../control-budget.md#one-starved-switch).
- **Test:** `HeartbeatThreadTest.RealTimeThreadOutlastsTheCreditOfItsBatches`, `HeartbeatBudgetTest.SwitchThatAloneIsLateIsNotSuspended` and `HeartbeatAgentTest`.
- **Open:** Up to 16 link ends still go down, and 39 did when an agg exceeded its part of the elapsed time. Without `CAP_SYS_NICE`, a third more do than in 0.5.0.
