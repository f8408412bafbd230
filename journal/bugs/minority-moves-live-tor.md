# A machine that was cut off fenced ToRs that carried traffic

- **Found by:** an independent tester, a model.
- **Symptom:** The machine with 2 of 6 racks replaced another one without `--force`. After the partition, 4,004 of 8,648 packets between two healthy machines were dropped. A cut of 0.5 s also let it move the last spines.
- **Cause:** "This machine has no path to the rack" was taken for "the rack is dead", and the check of the last path returned early if it reached none of the moved switches.
- **Fix:** Silence counts only in the majority, for moves and removals. Every move needs the majority, before and after its path check. A link that `fault cut` has just cut no longer counts as reaching its neighbor.
- **Cost:** Replacing a dead machine that had most racks, or all spines, needs `--force` on each machine. Nothing tells that state from a partition.
- **Test:** `test_minority_moves_nothing`.
