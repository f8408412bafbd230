# `down` in a copy of a moved run directory stopped the fabric

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: after `mv run moved; cp -a moved copy`, `down --run-dir copy` stopped every switch.
- **Cause**: once the first path had no link, any directory with the link counted as the result of a move.
- **Fix**: the launcher watches the original directory with inotify, and another one counts only once its link is deleted. So a restored directory can be moved too. Without the watch, only the same inode counts on the original's file system.
- **Failed attempts**: waiting for the deletion of an inode. A `cp -al` snapshot keeps the link's, and the lock against cleaners keeps the directory's.
- **Rejected design**: a descriptor of the directory in the launcher keeps its file system from being unmounted.
- **Cost**: one inotify instance for each fabric.
- **Still open**: after the original's deletion, every copy names the fabric. No rule can tell them apart: a move to another file system is a copy and a deletion, and a restore is a copy of a copy, and both must name it. Letting the first copy that a command uses take the fabric would leave `down` in the moved directory without one. `test_copy_names_no_fabric_after_a_move_to_another_file_system` is an expected failure.
- **Test**: `test_copy_of_a_moved_run_directory_names_no_fabric`, `test_fabric_follows_a_restored_run_directory_that_is_moved`, `test_fabric_follows_a_move_beside_a_snapshot_of_hard_links`.
