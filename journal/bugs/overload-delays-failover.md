# Failover was late on a severely overloaded machine, without a probe fallback

- **Found by:** the most overloaded run of [another bug](small-packets-sustain-overload.md), which was 0.7 P late.
- **Symptom:** `bench/reference_fabric.py --measure swing --pods 12 --duration-s 12 --plateau-s 2 --set probe_period=100ms` on 3 cores, with 100 busy loops on each for 12 s, failed `failover` in one run of one. A ToR sent data to an aggregation switch 10.4 P after that had stalled. No packet was lost.
- **Cause:** Not traced in those runs; only one mechanism was found that fits. An echo that a switch read late counted as new from then on, so the link stayed a last resort for the dead interval after that. A switch that was 5 P behind its socket thus exceeded 10 P, with no pause that excused it.
- **Fix:** [Heartbeats](../heartbeat.md). While they run, an echo counts from its arrival, and they keep a starved switch's other links up. A switch that sends none is paused, and its time to react starts again. The same command then passed `failover` in three runs of three, within 0.7 P and with all faults judged, although switches stalled for up to 2.5 s.
- **Test:** `LinkMonitorTest.EchoThatALateSwitchReadsCountsFromItsArrival`, and `LateBatchTest` for whole fabrics. Before heartbeats, the failure showed in none of 1,350 simulated runs, since a running switch was never behind its socket there.
- **Still open:** Release 0.5.0 failed `failover` in one run of 12 pods on 8 quiet cores, at 3.3 times the load that they carry. 35 link ends went down, and nothing was lost. It was not traced, and may have another cause.
