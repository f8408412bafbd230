# Heartbeats and probes kept a slow underlay full

- **Found by:** an independent tester, a model.
- **Symptom:** With 400 kbit/s for each machine, of which half was used, one dead machine stopped delivery between the others for good. With 1 Mbit/s and a queue of 2 s, so did a partition of 3 s.
- **Cause:** A silent link's stream of heartbeats was limited only by the emulated rate, and the live links' send rates yielded to it. Once a queue was full, links flapped, and the probes for each change kept it full.
- **Fix:** A stream [yields to any sign of a queue](../control-budget.md#the-underlay), and probes are spaced while the queue exceeds 10 probe periods. All 400 packets now arrive within a second in both cases, against none.
- **Tests:** `HeartbeatsToADeadMachineLeaveTheUnderlayToTheSurvivors` and `ProbesLetAFullQueueDrainOnceTheUnderlayHasRoom`, in `UnderlayLimitsTest`.
- **Cost:** While the underlay queues, a silent link sends as few as one heartbeat in each period, so a loss of 99% can then be taken for a cut.
