# Neighbors that had started after a move did not tell the old instance

- **Found by:** an independent tester, a model.
- **Symptom:** `health` on the replaced machine had only `link_down`.
- **Cause:** The notice was built from the configuration, in which only `apply` records moves.
- **Fix:** It also uses the map's moves, where the configuration has the neighbor at that machine.
- **Test:** `test_neighbors_that_started_after_a_move_tell_the_old_instance`.
