# The retry of an interrupted `netns add` left a device without a frame counter

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** random kills of `add`, `delete` and the ToR left 50 to 200 frames uncounted in about half of all runs. Directed: `add` is killed as it creates the counter, and is run again. The ToR dies, and the host sends 50 datagrams. After `delete` and a restart, they are in no counter.
- **Cause:** `add` creates the device, attaches the counter and the shaper, and only then records the counter's id. The retry finds the device, and attaches a counter only to a new one.
- **Failed attempts:** the retry attaches a counter to a device whose record has neither an index nor a counter. The test passed, but the counter changes the account's id. With a host that had a TAP port before, and a ToR restart between the kill and the retry, the ToR's next crash counted 100 accepted frames as lost: `tap_kernel_drop` was 150, and is 50 without the change. With an unconditional reload as well, the retry failed beside a dead ToR. Deleting the unfinished device would avoid that, but the record knows it only by its name, which a device of the user can have.
- **Fix:** a device becomes persistent only after it has its programs, its qdiscs and its record. An interrupted `add` therefore leaves a complete device or none.
- **Test:** `test_frames_are_counted_after_a_killed_add_and_its_retry`.
