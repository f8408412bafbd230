# Many backlogs on one uplink delay packets for other racks

- **Found by:** a model's independent test of routing.
- **Symptom:** 120 hosts share a 10 Mbit/s uplink, and the rack that they send to returns from a pause. A small flow to another rack waits 0.17 s, or 0.28 to 0.39 s if the ToR also forwards transit data. The promise is 10 P, or 0.2 s. Nothing is lost.
- **Cause:** Channels take turns at a full uplink, and a round lasts one packet for each backlog. Transit data lengthens the round, and [adds a queue](transit-starves-own-hosts.md).
- **Fix:** A backlog is scheduled in a lower [class](../classes-at-the-edge.md), so the small flow waits for no round of it. Bounding the transit queue had only halved the wait.
- **Test:** `BacklogTest.ManyBacklogsOnOneUplinkDelayOtherRacksAtMost10Periods`.
