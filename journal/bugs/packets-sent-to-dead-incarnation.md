# Packets were sent to a ToR's dead incarnation after its restart

- **Found by:** models' independent tests of several machines and of routing.
- **Symptom:** a pod started empty, or a partition healed after that. Packets that were sent after the new start were lost as `egress_restart`.
- **Cause:** the map alone chose the target of a first transmission. A restarted rack's flags arrive before its new incarnation, and a healed partition floods the old one again.
- **Fix:** `RackPath` keeps the incarnation that has answered, for every rack. A regained route, another incarnation in the map or in a refusal, and the ToR's own stall each require a new answer before first transmissions.
- **Failed attempts:** asking only once a packet waits added a round trip to the first flow of every pair of racks, and 8% to a 20 ms step (simulated). Repeating the request until it was answered kept a fabric of slow machines from ever becoming idle.
- **Cost:** one request and one report for each pair of racks after a start or an outage. A packet that precedes that report takes one more round trip.
- **Test:** `StaleIncarnationTest.PodThatStartsEmptyGetsEveryPacketSentAfterItsStart` and `IncarnationTest.MapThatRevivesADeadEgressCostsNoPacket`.
