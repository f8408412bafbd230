# The load alternated between very slow links

- **Found by:** the balance sweep, with every fault set to a tenfold slowdown of one or three links, and a restart on links of 300 kbit/s.
- **Symptom:** A rack offers 510 kbit/s to two uplinks that are slowed to 200 kbit/s each. For seconds, one averages over 90% while the other falls to 15% (simulated). After a ToR's restart, one uplink had a queue of 28 load horizons, and 77% of the bytes were resent.
- **Cause:** A ToR sends while any next hop has room, but the packet can take another one: by its share, its flowlet or, after a restart, its hash. The idle hop then admits a whole window into the other's queue, within one load interval. On slow links that queue lasts for 100 P, and the shares swap.
- **Fix:** Each packet of a flowlet leaves a hop whose local and advertised queues exceed another's by one load horizon. Hashes must be stable, so during the restart fallback the ToR stops sending to a rack while any of its hops has such a queue.

| Failing seeds (simulated) | Tenfold slowdown, every packet sampled | Restart |
|---|---|---|
| Before | 5 of 300 | 15 of 40 |
| The limit during the fallback | 5 of 300 | 0 of 200 |
| And new flowlets avoid such a queue; with half a horizon | 1 of 300; 1 of 300 | 0 of 200 |
| **And every packet does** | 0 of 800 | 0 of 8 |

- **Wrong guess:** The remaining failures looked like an oscillation of the shares. But the trace had no new flowlet while the queue grew from 1.9 to 7.4 horizons: flows of small packets were not split.
- **Earlier attempts:** When 20 of 60 seeds failed, using the idle hop for new flowlets from two horizons on left 14, and so did sending only while a hop with a share is idle.
- **Cost:** One comparison for each packet with several hops. A flowlet that moves is reordered, as an elephant is.
- **Test:** `test_balance_holds_on_uplinks_that_are_slowed_tenfold` and `test_balance_holds_after_a_restart_on_very_slow_links`.
