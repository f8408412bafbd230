# `down` in a copy of a moved run directory stopped the fabric

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: after `mv run moved; cp -a moved copy`, `down --run-dir copy` stopped every switch.
- **Cause**: once the first path had no link, any directory with the link counted as the result of a move.
- **Fix**: on the original's file system, only the same inode counts. Still open: a copy on another file system looks like a move there, because nothing tells whether the original inode exists.
- **Also open**: a run directory that is restored from a backup and then renamed has a new inode and a new path, exactly like a copy of a moved one. Only the old path names its fabric. A descriptor of the directory in the launcher would tell them apart, but keeps its file system from being unmounted.
- **Cost**: none.
- **Test**: `test_copy_of_a_moved_run_directory_names_no_fabric`, whose second case is an expected failure, as is `test_fabric_follows_a_restored_run_directory_that_is_moved`.
