# Two new reasons for a suspension took healthy links down

Both need a process without `CAP_SYS_NICE`, and neither was in a release.

| | One slow switch | Overloaded cores |
|---|---|---|
| Found by | An independent tester, a model | A comparison with 0.5.0 at seven times a step's bound |
| Link ends down | 76 to 208 in 15 s | 550 to 18,900 in a step, against 21 to 39 |
| Cause | A neighbor was timely only by a recent answer, and [heartbeats on demand](../control-budget.md#heartbeats-on-demand) need few | A thread's wait beyond P/8 cost credit, and there it waits up to 28 ms. A suspension then adds the work that causes the next |
| Fix | A link whose probes need no heartbeat counts as timely | Only two waits of over 40 ms, with no batch between them, end the credit |
| Now | 0 in three runs | 0 in three runs |
| Test | `NeighborWhoseProbesMakeRequestsNeedlessIsTimely` | `WaitsForAnOverloadedCoreCostNoCredit` |
