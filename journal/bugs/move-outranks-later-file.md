# A move outranked later files

- **Found by:** an independent tester, a model.
- **Symptom:** After rolling restarts with an edited file, a second replacement stayed fenced by its dead predecessor, and no file helped. A switch that was removed and added on another machine inherited its fence. So did a fabric that started beside the remains of an earlier one.
- **Cause:** Generations of files start at 0 with each `up`, while the map keeps a move for as long as any switch runs. `apply` chose its generation, and found its moves, from the files alone.
- **Fix:** `apply` reads the map's moves. A new generation is above all of them, and each one that the file contradicts becomes a move of that generation, with the usual checks. If the whole majority already runs the file, applying it again issues that generation.
- **Test:** `test_move_after_restarts_with_another_file_outranks_the_first`, `test_added_switch_is_not_fenced_by_an_earlier_move` and `test_move_does_not_outlive_its_file`.
