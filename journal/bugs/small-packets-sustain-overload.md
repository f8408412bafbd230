# Small packets sustained an overload after its cause had ended

- **Found by:** the reference swing on a starved machine; see [overload.md](../overload.md#a-backlog-that-sustains-the-overload).
- **Symptom:** After 12 s of busy loops, the packets in custody fell to 0.4 million, and then rose to 2.4 million with no other load. Links kept failing for another minute.
- **Cause:** An overloaded ToR admits an eighth of the link rate, in bytes, but CPU time goes by packets. Delay makes hosts ask for their overdue flows, so the mean packet fell under 60 bytes. An eighth of the link rate was then over ten times the packets that the cores could carry, and the buffers took 25 times as many as full ones.
- **Fix:** In the input budget and the buffers, a stream port's packet counts as at least a full one times the part of the rate that is not admitted. That is nothing on a healthy ToR, and 7/8 at most. TAP hosts are exempt, since they would lose the excess. A 12 s swing on 3 cores with `probe_period` 100 ms, one simultaneous pair for each row, as before / after:

  | Pods | Busy loops for 12 s | Run, s | Longest gap, s | Bytes resent, % | Switches' memory, GB |
  |---|---|---|---|---|---|
  | 3, at 50 ms | None | 12.5 / 12.5 | 0.9 / 0.8 | 0.2 / 0.2 | 0.6 / 0.6 |
  | 6 | 30 on one core | 22 / 21 | 5 / 3 | 0.3 / 0.2 | 1.6 / 1.5 |
  | 6 | 100 on each core | 33 / 27 | 14 / 9 | 2.9 / 0.2 | 2.0 / 1.8 |
  | 9 | 100 on each core | 74 / 48 | 48 / 12 | 1.9 / 0.2 | 3.2 / 2.2 |
  | 12 | 100 on each core | 129 / 92 | 80 / 28 | 4.4 / 2.5 | 5.0 / 3.7 |

  No packet was lost, and no ToR came near its [bound of memory](../../docs/transport.md#admission): in the last row the fullest held 18,610 packets before, and 6,302 after. There, custody fell to 0.2 million packets and stayed there; both of its runs [broke `failover`](overload-delays-failover.md), by up to 4.6 and 0.7 periods.
- **Failed attempts:** That charge left a 10 Mbit/s port at a period of 10 ms two small packets in a batch. A model's independent test stopped its ToR for 30 ms at a time, and got 64 packets/s instead of 650. The input budget now takes at least 24, if their bytes fit, which gives 670. With 9 pods as above, on a shared machine, two pairs took 63 / 58 and 70 / 73 s without / with that minimum. Their longest gaps were 16 / 14 and 24 / 30 s, and they resent 0.04 / 0.2 and 0.3 / 0.7%. Against no charge for small packets, two more pairs took 111 / 73 and 132 / 75 s, with gaps of 74 / 32 and 114 / 30 s. Charging only the buffers, and not the budget, took 67 / 67 s with gaps of 16 / 22 s.
- **Queries:** The hosts of `suvi run` kept querying while their ports were paused. That doubled the packets in the last row, and added about half in the one before. Now a host queues no query or ping for a destination while earlier ones wait for its port. The first ones leave as early as before, so a lost notice is found as soon. In virtual time, 100 lost flows behind a pause of 12 s take 102 notices instead of 140. The table was not measured again.
- **Queries on a slow port:** They went before data, so those for many destinations took most of a port that was slow but not paused. Now [none is sent for held packets](../custody-status.md), and they get one frame in five beside data.
- **Cost:** A ToR that is overloaded for another reason admits fewer small packets than before: about as many as full ones, or 24 in a batch.
- **Test:** `LateTorInputTest` and `AdmissionLedgerTest.OverloadChargesSmallPacketsByCountIfTheirHostCanBePaused`; `RemoteProgressTest.PausedPortAccumulatesNoQueriesOrPings`. `RemoteProgressTest.QueriesTakeLessOfASlowPortThanData`.
- **Replaced:** The charge, the input budget and their tests are gone. A port's limit under overload now [counts packets](../overload-service-limits.md), and `AdmissionLedgerTest.OverloadLeavesASixteenthOfTheIngressBufferInPacketsOfAnySize` covers it.
