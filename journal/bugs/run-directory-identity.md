# `down` stopped another directory's fabric, and missed its own after a rename

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: with a private `/tmp` and a shared `/dev/shm`, `down` in an empty run directory stopped the fabric of another one with the same path. After `mv`, it stopped nothing and exited with 0. A supervisor with a relative `--run-dir` exited once its working directory was deleted.
- **Cause**: a fabric was identified only by a hash of the run directory's path.
- **Fix**: the fabric records the inodes of its run directory and that one's parent, and its mount namespace. A command follows the link first, and accepts a match by path only from the same parent or namespace. The supervisor resolves its path once.
- **Cost**: a few `stat` calls for each command.
- **Test**: the first three tests of `tests/system/test_fabric_directory.py`.
