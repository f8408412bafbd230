# Some campaign seeds miss a deadline

- **Found by:** the simulated campaign.
- **Symptom:** A packet is late, or the fabric is not idle in time. Nothing is lost.

| Fixed seeds | Cause | Fix | Test |
|---|---|---|---|
| `slow-checks` 5002010397 | A route flapped every 12 P, and each return caused a request 10 P later, so the fabric was never idle | The delay doubles with each request, until there was none for 256 P | `IdleRequestTest.BacksOffWhileARouteKeepsFlapping` |
| `default` 56840 | A packet came 12 P after a route's return, and the request had not left yet | The first request has no delay | `IdleRequestTest.FollowsTheReturnOfARouteAtOnce` |
| `slow-checks` 5002012710 | The packets shared a datagram of one byte over the limit, which two slow links each lost twice | [Traffic leaves such a size at once](lost-datagram-size-stays-in-use.md) | There |
| `slow-checks` 700791, 701497 | A jumbo frame took longer on its host link than the one period that [a pause leaves](../exact-wires.md), so a ToR that runs for single batches needed a third run | The link keeps the time of one full frame | `WireTimingTest.SlowHostLinkMakesUpForExactlyOneFullFrameOfAPause` |
| 3000512808, 4000393388; `slow-checks` 9601009915; `stale-state` 704330 | Each of 12 to 15 links learned of a size limit by losing the packet | [A retransmission makes a link probe its size](links-lose-one-packet-in-turn.md) | `CampaignSeedTest.RetransmissionPassesLinksWithUnknownSizeLimits` |
| `slow-checks` 7005545 | [Each report entered a dead end](reports-enter-a-dead-end.md) | It keeps its detour | There |
| `default` 77004934; `slow-checks` 281 | The packet's header advanced the channel's `base`, and the egress ToR then started its time on the host link at the batch's time. A ToR that runs for single batches needed a third run | It starts at the record's own ready time | `CampaignSeedTest.PacketWithANewBaseLeavesInTheNextRunOfASlowTor` |

The earlier request only shortens the time in which the first open row applies. Of 33,583 lone packets in 6,000 `slow-checks` seeds, 203 take over 80% of their deadline, against 204 before.

| Open seeds | Cause | Why it stays |
|---|---|---|
| `slow-checks` 10893, 2020089313, 6300000753 and 9501028815. 1200099173 had the same cause. Which of them fail changes with the timing | A packet comes just as a trusted route returns, or the ToR's own stall ends. The rack's answer takes 24 P and the packet 12, against a deadline of 30 or 35. In 9501028815, behind a switch that runs every 100 P, the answer takes 196 P of 379 | Without the answer, it could [go to a dead incarnation](packets-sent-to-dead-incarnation.md). A flap of 3 P can hide a restart too |
| `stale-state` 7000408 | Every packet is delivered and confirmed, but a transit switch still holds stale copies. It runs once in 12 P and sends two or three in each run, while the ingress has retransmitted 260. Its stalls do not count towards the copies' timeouts | The fabric becomes idle with three times the deadline, and not with twice. 0.4.0 passes this seed. Why the ingress retransmits so often was not established, and no fix was tried |
| 2000067025 | Three links of a switch go down together. The only other path has a link that has just drained a delay of 15 P, and keeps its grade for 3 P of probation, so acknowledgments take a cut link as the last resort | The campaign checks 6.4 P after the cut. A check at 8, 9 or 10 P passes, so the promise holds. Lowering the grade during probation would flood each run of a slow switch |

In `default` 50982, 95016261, 95018194 and 95026802, the lone packet is a fragment that [waits for an incomplete datagram](../fragment-gate.md#the-timeout). `stale-state` 862 and `slow-checks` 50593 were late once, and no longer are.

- **Test:** `KnownIssueTest.ListedCampaignSeedsMeetTheirDeadlines`.

## Release 0.5.0

Of 200,573 fresh default seeds from 8200000000 on, 41 fail, and none loses, repeats or reorders a packet. All but two have a late lone packet. Those were not traced. In an earlier series, all 11 such packets were fragments that waited for an incomplete datagram.
In 8200020096 a link stays degraded without a fault, and in 8200058560 a ToR's kill delays another flow by 11.3 P, as do faults in 8100020865 and 8100039781 by 11.1 and 14.3. All 100,000 `moves` seeds from 8300000000 on pass.
