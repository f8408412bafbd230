# Some campaign seeds miss a deadline

- **Found by:** the simulated campaign.
- **Symptom:** A packet is late, or the fabric is not idle in time. Nothing is lost.
- **Fix:** None; open.

| Seeds | Cause | Why it stays |
|---|---|---|
| `slow-checks` 10893, and probably 2020089313, 1200099173 and `default` 56840 | A packet closely follows the return of a trusted route, and waits a round trip for the rack's answer | Without the answer, it could [go to a dead incarnation](packets-sent-to-dead-incarnation.md) |
| 3000512808, 4000393388 | Each of 12 links learns of a size limit by losing the packet | Passing the suspicion to neighbors would probe lossy links too. At 90% loss, 8% of the probe series of the smallest size end the session |
| `slow-checks` 5002010397 | All packets are confirmed. Probably, requests after each flap of a route keep some switch busy | Fewer requests would make the first row more frequent |
| `slow-checks` 5002012710 | Three packets vanish at least twice at a switch that runs once in 100 P, and each retry takes 1,000 P. Probably its 20 KB socket overflows | Not traced further |
| 2000067025 | See [the campaign](../campaign.md#open-failures) | |

- **Test:** `KnownIssueTest.ListedCampaignSeedsMeetTheirDeadlines`.
