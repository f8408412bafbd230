# The load alternates between links that are slowed tenfold (open)

- **Found by:** the balance sweep, with every fault set to a tenfold slowdown of one or three links.
- **Symptom:** A rack offers 510 kbit/s to two uplinks that are slowed to 200 kbit/s each. For seconds after the change, one averages over 90% while the other falls to 15% for half a second (simulated).
- **Cause:** The verdict is right: both paths are equally long, lose nothing and are up, and the rack has a backlog. Why the switch leaves a link idle is not known. A packet takes almost two periods on such a link.
- **Fix:** None was tried.
- **Test:** `test_balance_holds_on_uplinks_that_are_slowed_tenfold`.
