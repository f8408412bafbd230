# `netns add` failed beside a start of its ToR

- **Found by:** an independent tester, a model.
- **Symptom:** 7 of 168 calls beside `fault restart` failed with "another program has open", and 22 with "is dead". After a crash under a supervisor, most failed.
- **Cause:** [Starts no longer wait for the directory's lock](../start-locks.md). A request whose response was lost was repeated, and the ToR cannot open its own device again. And the command waited only for a ToR that had a process.
- **Fix:** A failed reload counts as done if the ToR has the recorded device open. The command waits for a dead ToR while its start lock is held, or a supervisor will start it.
- **Cost:** A repeated request takes 0.5 s. Beside a supervised ToR that keeps failing, `netns` and CNI calls fail after 30 s instead of at once, and hold the directory's lock meanwhile.
- **Test:** `test_netns_add_waits_for_the_start_of_its_tor` and `test_netns_add_succeeds_if_its_request_is_repeated`.
