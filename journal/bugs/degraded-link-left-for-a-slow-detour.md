# A degraded link was left for a detour that could not carry its traffic

- **Found by**: a model's independent test of routing and balance.
- **Symptom**: a link with 10% loss idled beside a detour with a tenth of its rate, and a quarter of the load arrived. With equal rates, the detour displaced another rack's flow.
- **Cause**: a detour of one more link was chosen by the map's grades alone.
- **Fix**: its first switch is as far from the rack as the sender, so that switch's vector has the detour's capacity and load. The detour is taken only while it has half the degraded hops' capacity on paths under 84%. Only the switch at which it leaves the shortest paths chooses it.
- **Failed attempts**: waiting for a standing queue left the other flow half its rate, since its ToR holds it back before a queue forms. Using the limit for a link that is degraded by its delay too put a catch-up burst on a link of 20 P, and a flow with an idle detour fell to 84% of its rate. A link with a round trip of over 2 P therefore waits for a standing queue, [unless another flow shares the detour](detour-around-delay-displaces-flow.md). Of 400 simulated random graphs with unequal delays and loss, 59 failed `balance` before this fix and that of the slow hops, 29 with a limit of 90%, 13 with that wait for every slower link, and 6 now.
- **Cost**: a flow above 84% of the detour's rate sends part of its packets over the degraded link.
- **Test**: `UnequalPathsTest.DegradedLinkCarriesWhatItsDetourCannot` and `DetourAroundALinkWithLossDoesNotDisplaceAnotherFlow`.
