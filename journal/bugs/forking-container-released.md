# A namespace whose process had just forked lost its port

- **Found by:** a failure of `test_namespace_ends_with_its_last_process` in CI, under ASan.
- **Symptom:** the ToR released an attached namespace that still had a process, and its host was cut off.
- **Cause:** the search for a process went through one listing of `/proc`. It missed a child that started after the listing, if the parent exited before its turn, as when a daemon detaches.
- **Fix:** the search repeats for new processes until a pass meets none that has exited, and then runs once more in full. After 64 passes it keeps the namespace until the next check.
- **Cost:** the search for a namespace that has ended takes twice as long, on its own thread.
- **Test:** `test_namespace_whose_processes_replace_each_other_keeps_its_port`.
