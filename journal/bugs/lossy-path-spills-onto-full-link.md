# A light, lossy path kept moving traffic onto a full link

- **Found by:** the balance sweep, on random graphs with every packet sampled.
- **Symptom:** A rack sent part of its traffic over a full link for good, beside a path under 50% that lost 10% of its datagrams (simulated).
- **Cause:** Each retransmission avoided its previous hop, and each lost probe made that hop overdue. Both rules are for a failure that is still unknown, but on such a path they apply all the time.
- **Fix:** Neither applies to an impaired path with a load of at most 75% while all other hops are over 90%.
- **Failed attempts:** Exempting only retransmissions left a fifth of those packets, and nearly all violations.
- **Cost:** If such a link then fails, it is left after the dead interval instead of about 1.25 periods.
- **Test:** `UnequalPathsTest.LightLossyPathIsLeftForAFullOneOnlyWhenItFails`.
