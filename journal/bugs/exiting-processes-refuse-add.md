# `netns add` refused the port of an exited container on a busy machine

- **Found by:** one failure of `test_last_datagrams_of_a_container_arrive` in CI, under ASan and other load.
- **Symptom:** `add` said that the host already had a namespace, although its last process had exited.
- **Cause:** The [search for a process](forking-container-released.md) gives up after 64 passes in which some process exits, and `add` took that for a find. A slowed search reproduces it. By the code, a thread of the ToR that exited before its name was read also counted as the container's. Which of the two struck in CI is unknown.
- **Fix:** `add` repeats an inconclusive search for up to 20 s, before it takes the lock. A thread whose name cannot be read has exited.
- **Failed attempts:** The first version applied its result to whichever namespace the host had under the lock. In a model's independent test, the slower of two `add` commands took a live container's port that way. It now compares the two records.
- **Cost:** `add` takes that long to refuse if no search is conclusive.
- **Test:** `test_successor_is_attached_while_other_processes_keep_exiting`, `test_slower_add_leaves_the_container_of_the_faster_one`. The second cause has no test.
