# A switch without a core kept traffic off a longer path

- **Found by:** a model's second reading of the changed promises.
- **Symptom:** The switch on the only shortest path is runnable, but runs one batch in 300 P. The longest delivery gap is 3.9 s, and flows of 1.5 s take 55 s. Without heartbeats the gap is 6 ms, on a path that is one link longer. With no batch at all, nothing arrives until the next one. No packet is lost, and `failover` is `not_exercised` (simulated, P = 1 ms).
- **Cause:** [Heartbeats](../heartbeat.md) keep a late switch's links up for any length of time. Its links are then only overdue, which prefers equally short hops and no longer path.
- **Fix:** A link counts as lossy once its neighbor has sent only heartbeats for 32 P, and for 8 times this switch's own longest recent gap between batches. It is then left for any other path, and still used as the only one. That lasts for as long again after the next probe, so a rare batch attracts nothing. A link that leads only to its ToR's own rack is exempt.
- **Rejected designs:** Ending the heartbeats after a bound takes the links down, which leaves records without a route on a machine that is short of CPU time. The grade *degraded* allows only a path that is one link longer. Without the factor, a machine on which all switches are late would flood its map.
- **Cost:** A neighbor with gaps under 32 P keeps its traffic. At 3.3 times the capacity of 4 cores, the longest gap was 14 P.
- **The verdict** at first took every switch with heartbeats for a path, and so passed a switch that never left one. It now dates the failure 32 P after the hop's last datagram, or later by the sender's own stalls, and counts no other starved switch as a path. The switch had used `queue_timeout`, which long paths raise above 32 P, and gaps of any length; the checker knows only those over 5 P, so the switch now counts only those.
- **Test:** `StarvedHopTest`, `HeartbeatTest.SwitchThatRarelyRunsGetsNoTransitTrafficUntilItRecovers` and `SlowNeighborTest.SwitchWithoutACoreIsLeftForALongerPath`.
