# A rollback refused the frames that a dead ToR stored

- **Found by:** a model's reading of `apply`.
- **Symptom:** A prefix's new owner sent 100 frames, its ToR died, and `apply` rolled back. After `restart`, 84 counted as `invalid_source`.
- **Cause:** The next process checked them against the previous prefixes, after the lease of the source permits had ended.
- **Fix:** A command that changes a dead ToR's configuration counts the stored frames of the ports that lose an address. The permits cover that many frames of ended connections after the lease too.
- **Cost:** If fewer of those frames use a permit, as many later ones can, also only from a connection that has ended.
- **Test:** `test_stored_input_of_a_dead_tor_outlasts_a_rollback`.
- **Later:** the ToR [notes where each port's input ends](../prefix-moves.md), and `apply` neither waits for it nor refuses.
