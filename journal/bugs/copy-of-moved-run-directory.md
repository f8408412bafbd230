# `down` in a copy of a moved run directory stopped the fabric

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: after `mv run moved; cp -a moved copy`, `down --run-dir copy` stopped every switch.
- **Cause**: once the first path had no link, any directory with the link counted as the result of a move.
- **First fix**: the launcher watched the original directory with inotify, and another one counted only once its link was deleted. After that deletion every copy still named the fabric.
- **Failed attempts**: waiting for the deletion of an inode. A `cp -al` snapshot keeps the link's, and the lock against cleaners keeps the directory's.
- **Rejected designs**: a descriptor of the directory in the launcher keeps its file system from being unmounted. Comparing the copy's birth time with the deletion still accepts every earlier backup.
- **Fix**: a move to another file system is a copy and a deletion, so no fact tells it from a backup. Only the same inode and birth time, or the original path, names the fabric. In any other directory with the link, once the original is gone, commands refuse and name the original path. The watch and its request to the launcher are deleted.
- **Cost**: after a move to another file system, commands need the original path.
- **Test**: `test_copy_names_no_fabric_after_a_move_to_another_file_system`, `test_copy_of_a_moved_run_directory_names_no_fabric`, `test_restored_run_directory_names_the_fabric`.
