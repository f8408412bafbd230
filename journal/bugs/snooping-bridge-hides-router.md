# Behind a bridge with an MLD querier, a guest found no router

- **Found by:** a model's review.
- **Symptom:** No address after 15 s, and no answer from the gateway.
- **Cause:** The gateway reported no multicast group, so the bridge passed no solicitation to its port.
- **Fix:** It answers queries for the all-routers group and for its solicited-node group.
- **Cost:** Behind another device's querier, a new port waits for the next query.
- **Test:** `test_guest_behind_a_bridge_that_snoops_finds_its_router`.
