# A ToR that shared its core was given up during its recovery

- **Found by:** a model's independent test of the limit on the recovery time.
- **Symptom:** a ToR with 2 million packets restarted beside 7 busy processes. Its recovery took 7 s, and another rack gave up 404 of 536 packets for it.
- **Cause:** the limit assumes a whole core, and a recovery sent nothing.
- **Fix:** with 10,000 packets or more, a thread sends a burst of hellos every two thirds of `hold_timeout` until the recovery ends. Neighbors count eight, so a recovery may take over five times `hold_timeout`.
- **Cost:** one short-lived thread. A ToR that dies during its recovery is given up that much later.
- **Test:** `RecoveryKeepaliveTest.NeighborGetsAcceptableHellosWhileTheMainThreadIsBusy` covers the thread. No test starves a real recovery.
- **Since:** [Heartbeats](../heartbeat.md) replace those hellos, and cover six times `hold_timeout`. The test is `HeartbeatThreadTest.NeighborGetsAnswersWhileTheMainThreadRecovers`.
