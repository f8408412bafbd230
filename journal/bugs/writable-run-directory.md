# A link in a writable run directory made `apply` overwrite any file

- **Found by:** a model's independent test of several machines.
- **Symptom:** A member of the directory's group linked `applied.yaml` to a private file of root, and root's `apply` overwrote that file.
- **Cause:** Only the directory's owner was checked, and the write followed links.
- **Fix:** `up` refuses a directory that others can write. `apply` unlinks the entry and creates it with `O_EXCL`, which also covers a later `chmod`.
- **Cost:** A run directory that was made by hand under umask 002 needs `chmod go-w`.
- **Test:** `tests/system/test_run_directory.py`.
