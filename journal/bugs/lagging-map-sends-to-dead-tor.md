# A lagging map sent new packets to a dead ToR

- **Found by:** a model's independent test of the promises, with 112 switches on 1 Mbit/s links.
- **Symptom:** After stalls of many spines, a machine with ToRs died and returned empty. 7 to 35 packets that were sent 54 to 76 P after the death were lost as `egress_restart`.
- **Cause:** The stalls had used up the map's budget. The flags were withdrawn after 5 P, but a route without a live hop took its status from the map, which still showed a healthy path. So first transmissions needed no answer. A route that was already on a detour had the same fault, and its data also entered dead ends after the deadline of `failover`.
- **Fix:** Only flags make a route trusted. One that rests on the map alone is `kUnverified`: it is used, and starts no timer for giving up, but first transmissions need a recent answer from the rack.
- **Failed attempts:** None. Doubting only a map path that is as short as the withdrawn ones was considered, but leaves the fault on detours.
- **Cost:** On a detour or a lossy link, a packet that follows a silence of over 5 P takes one more round trip. Steady traffic renews the answer with each report.
- **Test:** `LaggingMapTest.ReleasesNoPacketForADeadRack`, and `LateFailoverTest.OnlyShortestDetourIsLeftInTimeWhileTheMapLags`.
