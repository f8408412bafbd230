# A fast hop stayed full beside an idle slow one

- **Found by:** the balance sweep, on random graphs with unequal delays.
- **Symptom:** A link averaged 90 to 100% beside an equally long path under 50%, in cycles of about 150 P or for good (simulated).
- **Cause and fix:**

| Cause | Fix |
|---|---|
| A backlog took the fast hop's whole share. It stayed at zero while `slow_weight` fell, and then all traffic returned at once | The fast hops keep a multiplier of at least 1 − `slow_weight` |
| A full link's load stays near 1, so the weight rose by only 0.02 in each period | Its gain triples while the fast hop is over 90% and the slow ones are under 55%, once a burst has reached them |
| At the full weight, a switch advertised only its fast hop's load, so it got none of the traffic that its slow hop could take | It advertises the slow hop at any positive weight |
| The detour around a link with a long delay waited for a standing queue, which one sender's window never builds | It waits only until its mean over 32 P is 84% |

- **Failed attempts:** Of 1,200 graphs, 10 failed. Giving the fast hops their full multiplier below the full weight left 9, the first fix 5, and the first two 3, each as a backlog ended.
- **Cost:** A flow above 84% of its detour's rate sends the excess over the delayed link, and waits for those packets.
- **Test:** `UnequalPathsTest.FastHopWithOtherTrafficIsNotFilledAgain`, `SlowHopSoonRelievesAFastHopThatOtherTrafficFills`, `IdlePathBehindTwoSlowHopsIsUsed` and `LinkWithALongDelayRelievesItsFullDetour`.
