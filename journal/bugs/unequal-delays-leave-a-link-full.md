# A link among unequal delays can stay over 90% (open)

- **Found by:** the balance sweep, with `--family delays`.
- **Symptom:** In 2 of 800 seeds, a link averages 90 to 96% under steady load beside a path under 50% (simulated).
- **Causes:** Traces of the shares showed two. A fast hop that other traffic filled kept the slow hops' weight at 1, which overrode their multipliers, so they stayed full beside an idle fast hop. And a switch whose slow hops have room advertises 81%, whether its fast hop is at 94% or they are idle, so the ToR before it moves traffic the wrong way, or too slowly.
- **Fix:** For the first, the weight falls while the lightest slow hop is 25 points above the lightest fast one. The second is open, and leaves links at 90 to 91%.
- **Failed attempts:** Advertising 87.5% while the fast hop is over 90% repaired seed 10117, but broke 30319, and 4 of the 1,500 seeds below still failed.

| Failing seeds (simulated) | Before | With this fix and [that for lossy paths](lossy-path-spills-onto-full-link.md) |
|---|---|---|
| `delays`, 1,500 from 50000, every packet sampled | 4 under steady load, 1 after it | 2 and 2 |
| `graphs`, 1,500 from 70000, every packet sampled | 5 under steady load, 9 after it | 1 and 11 |
| `clos`, 600 from 70000; `detours`, 250 | 0 | 0 |

Later, those seeds passed. Of 1,000 from 90000, one failed after its load had ended, and 90723 failed for seconds, with 13 of 24 seeds of the simulator. After a pod's outage, its backlog took over a quarter of an aggregation switch's uplinks in a lower class.
The other traffic there then ignores the probes, and split evenly between hops at 98 and 81%. The switch advertised 81%, which kept the ToR off its cold plane. Advertising the fast hop's load from a slow weight of 0.5, 0.75 or 0.9 on
left 10, 7 and 8 of the 24, and was not kept.

A fix seemed to need a load for each class in the probes. But the higher class ignores the probes only so that the lower ones balance the links, and beside a slow hop their shares are fixed by its weight. Now every class follows the probes while a slow hop is among the next hops.

| Change (simulated) | Failing seeds of the simulator, of 24 |
|---|---|
| The fast hop's load is advertised from a slow weight of 0.95 on | 3 |
| **Every class follows the probes beside a slow hop** | 0 |
| Both | 0 |

That looked like the whole cause, but 4 of 160 seeds still fail, at 90 to 92%, just after the outage. **The slow weight rises too slowly.** At the load level of 87.5%, it needs 35 P or more to reach zero from its minimum. `delays` 810103 fails in the same way.
In `graphs` 810166, a hop with all the traffic is found lossy after 35 P. Its weight starts at zero, so the traffic moves to a full hop, and needs 55 P to return. These two are the only such failures in 1,300 fresh fabrics with every packet sampled.

| Not kept (simulated) | Failing seeds of the simulator, before and after |
|---|---|
| The fast hop's load is advertised from a slow weight of 0.95 on | 90723: 4 of 160; 2 of 160 |
| Any load above the target brings the weight to zero within 8 P | 90723: 4 of 160; 1 of 240. But 810103: 2 of 12; 5 of 12 |
| The weight is not applied while each fast hop is full and has no share | 810166: 6 of 6; 4 of 6 |

- **Test:** `UnequalPathsTest.SlowHopIsNotFilledWhileAFastHopHasRoom` and `test_traffic_beside_a_backlog_and_a_slow_hop_follows_the_probes`. `test_balance_holds_among_unequal_delays` is expected to fail.
