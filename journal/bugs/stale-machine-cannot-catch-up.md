# A machine that missed the moves of all its neighbors refused the file that all others ran

- **Found by:** an independent tester, a model.
- **Symptom:** Both spine machines were replaced while a third was cut off. After its return, `apply` said that it "reaches too few of the racks", and only `--force` joined it again. Seed 1312 of `random_changes.py` showed the same. 0.5.0 had no such check.
- **Cause:** [Each move needs the majority](minority-moves-live-tor.md). These moves were in force already, but the machine could learn that only through the addresses in the refused file.
- **Fix:** In a minority, `apply` first points the links that are down at the file's addresses, waits for the flooded moves, and points them back. A move that it has learned needs no majority. The links are drained meanwhile: the new instance of a ToR may never be in force, and a packet that was sent to it could go to no other. Two options were not built. Checking only just before the fence makes every refusal a rollback, and lets data reach such an instance. Letting a minority move switches without hosts brings back the loss of the last spines.
- **Cost:** A minority's refusal, or its `--force`, takes up to three path check intervals longer, and a partition that ends during the last two leaves those links down until then. After SIGKILL in that time, the links keep the file's addresses until the next `apply`. A machine that has also missed a key rotation, or is itself the new machine of all its neighbors, learns nothing this way.
- **Test:** `test_minority_follows_the_moves_of_all_its_neighbors`; `random_changes.py` accepts no `--force` any more.
