# The load alternates between links that are slowed tenfold (open)

- **Found by:** the balance sweep, with every fault set to a tenfold slowdown of one or three links.
- **Symptom:** A rack offers 510 kbit/s to two uplinks that are slowed to 200 kbit/s each. For seconds after the change, one averages over 90% while the other falls to 15% for half a second (simulated).
- **Cause:** The verdict is right: both paths are equally long, lose nothing and are up, and the rack has a backlog. In a trace, a long local queue takes one hop's share to zero. A ToR sends while any next hop is idle, so whole windows then enter the other hop's queue, up to 13 load horizons, and the shares swap. That is not the whole cause. A packet takes almost two periods on such a link.
- **Fix:** None of its own. Since the changes of [path-control.md](../path-control.md) and [pod-turns.md](../pod-turns.md), the first failing seed is 98; which of them helped was not isolated.
- **Failed attempts:** Of 60 seeds, 20 fail. Using the idle hop once the other's queue exceeds two horizons leaves 14, and so does sending only while a hop with a share is idle.
- **Test:** `test_balance_holds_on_uplinks_that_are_slowed_tenfold`.
