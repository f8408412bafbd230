# A deferred flood left a detour in a dead end

- **Found by:** a model's reading of the routing rules.
- **Symptom:** Where round trips had spiked, traffic entered a failed detour for up to 30 P (simulated).
- **Cause:** Among spikes an outage is flooded late, and flags do not cover detours.
- **Fix:** While the map has an impaired link, a switch floods at once if the failure can make a dead end: without that neighbor, one further switch could separate it from one of the neighbor's other links. Elsewhere a detour can be replaced where it fails. Each outage is judged by the flooded map alone, so it also floods at once unless three other disjoint paths join the link's ends: a second deferred outage then makes no dead end either. The reference fabric has no such link until a switch has lost nearly all of its own.
- **Failed attempts:** Flooding at once on each link that carries detours [was an epidemic](../loop-free-routing.md#a-failure-on-a-detour).
- **Remains:** Each outage is judged by the flooded map alone, so two that are deferred together can still make a dead end. So can one whose flood waits for the map's budget. A source [stops sending without answers](lagging-map-sends-to-dead-tor.md), so both need a second detour that works. Flooding each outage at once, or first, would exceed the probes' 2%, or delay the returns of removed links, whose lateness loses packets.
- **Cost:** One search of the map for each overdue link and change of the map, only among spikes and with an impaired link.
- **Test:** `LateFailoverTest.FailedDetourIsLeftInTimeAfterADelaySpike`, and `DeadEndSearchTest`. Expected failures: `DetourIsLeftInTimeAfterTwoOutagesAmongDelaySpikes` and `OneOfTwoDetoursIsLeftInTimeWhileTheMapLags`.
