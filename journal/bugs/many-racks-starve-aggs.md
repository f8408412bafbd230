# Hundreds of ToRs on a core starved their aggs

- **Found by:** an independent tester, a model.
- **Symptom:** With 252 ToRs and 2 aggs on each core, and half of the cores taken away, delivery fell to almost nothing and stayed there.
- **Cause:** No switch's scheduler weight was over twice another's. An agg with 254 links needs 40 times the CPU time of a ToR with two, and got 1% of the core. The ToRs do not sleep under backpressure, since their probes go on.
- **Fix:** [Weights follow the work](../control-budget.md#weights), over the whole range of nice values.
- **Test:** `NiceIncrementTest.SwitchWithHundredsOfLinksOutweighsDozensOfItsTors`.
- **Cost:** Such ToRs have nice 19. Beside busy programs in the switches' session and cgroup, their [delivery gaps double](../control-budget.md#beside-programs-in-the-same-session).
