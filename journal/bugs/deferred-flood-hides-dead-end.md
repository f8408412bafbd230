# A deferred flood left a detour in a dead end

- **Found by:** a model's reading of the routing rules.
- **Symptom:** Where round trips had spiked, traffic entered a failed detour for up to 30 P (simulated).
- **Cause:** Among spikes an outage is flooded late, and flags do not cover detours.
- **Fix:** While the map has an impaired link, a switch floods at once if the failure can make a dead end: without that neighbor, one further switch could separate it from one of the neighbor's other links. Elsewhere a detour can be replaced where it fails. Each outage is judged by the flooded map alone, so it also floods at once unless three other disjoint paths join the link's ends: a second deferred outage then makes no dead end either. The reference fabric has no such link until a switch has lost nearly all of its own.
- **Failed attempts:** Flooding at once on each link that carries detours [was an epidemic](../loop-free-routing.md#a-failure-on-a-detour).
- **Fix, behind a backlog:** A flood that waits for the map's budget was late too. When the detour to a rack without a live hop changes, a switch sends up to 8 waiting changes first: those of the last period, then the nearest. They have a third of the budget and 256 bytes of its burst, so the other changes keep moving, and the return of a removed link finds room.
- **Fix, for three outages:** A switch also floods at once when a record's source route names a silent link, and the switch has no live hop to its rack. That is rare enough: among the measured spikes on 6 pods, the probes' share was 1.64 and 1.61% without and with faults, against 1.56 and 1.64% before (simulated, one seed).
- **Fix, at the last switch:** There a source route has no label left, and looked like a record that followed an old flag. But the probes say whether its sender has confirmed the withdrawal, and such a record floods the outage too. That alone did not repair the test: the silent links' load had moved the traffic away, so the hop stayed usable and no record came. So a switch also skips the first hop of a detour of one more link if that neighbor has withdrawn its flag, and another has not. Demanding four disjoint paths instead would flood every spike on a ToR with four uplinks.
- **Remains:** On a longer detour, the evidence is a record that has entered the dead end. Under `suvi`, that one was sent after the deadline in 4 of 16 workloads (simulated). And the change that matters can hide among more than 8 nearer ones of the same period; to tell them apart would take a search for each. A source [stops sending without answers](lagging-map-sends-to-dead-tor.md), so both need a second detour that works.
- **Cost:** Up to four searches of the map for each overdue link and change of the map, only among spikes and with an impaired link. There, a ToR with three working uplinks or fewer defers no flood.
- **Test:** `DeadEndSearchTest`, `ExpeditedChangesTest`, and in `LateFailoverTest`, `FailedDetourIsLeftInTimeAfterADelaySpike`, `*DetourIsLeftInTime*` and `*WhileTheMapLags`. Expected failure: `LongerDetourIsLeftInTimeWithoutAPacketAtItsDeadEnd`.
