# Moving a prefix lost the stored input of a dead ToR

- **Found by:** a model's reading of `apply`.
- **Symptom:** 84 of 100 frames, all sent before the crash, counted as `invalid_source`.
- **Cause:** `apply` waited only for the input of running ToRs. The next process checked the stored frames against the new prefixes.
- **Fix:** `apply` refuses while a dead ToR stores frames of a port that loses an address. A [rollback](rollback-refuses-stored-frames.md) does not, because the ToR may be unable to run the file that is being undone.
- **Cost:** Such a move needs `suvi restart` first.
- **Test:** `test_stored_input_of_a_dead_tor_outlasts_the_move_of_its_prefix`.
- **Later:** the ToR [notes where each port's input ends](../prefix-moves.md), and `apply` neither waits for it nor refuses.
