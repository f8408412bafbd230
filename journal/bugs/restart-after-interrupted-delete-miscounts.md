# A ToR that started after an interrupted `netns delete` miscounted

- **Found by:** a model's independent test of host ports.
- **Symptom:** after a handover, `tap_kernel_drop` was 300 for 100 lost frames. After a crash and another `delete`, 100 frames were in no counter.
- **Cause:** the command had [hidden the record](interrupted-delete-orphans-namespace.md). A successor took the inherited device for another one, and began its account again. A ToR that inherits nothing opens a stream port, and never reads the device's counter.
- **Fix:** a successor reads the hidden record of an inherited device. A ToR that starts after a crash opens the hidden record's device, or reads its counter if it is gone. That cannot race with a running `delete`: no switch is spawned while the command holds the directory's lock, and it asks a living one to close the device first. The hidden record does not count once the port has become a stream port, which its socket file shows: opening a TAP port removes that file, as does a `netns add` beside a dead ToR.
- **Failed attempts:** using the hidden record whenever its device exists. A model's independent test interrupted `delete` after the ToR's close, and attached a stream client. The next crash made the port a TAP port again, and the client's 20 packets went to the namespace.
- **Cost:** a connection to the socket of a namespace's port fails with `ENOENT` instead of `ECONNREFUSED`.
- **Test:** `test_frames_are_counted_once_after_a_killed_delete_and_a_handover`, `test_frames_are_counted_after_a_killed_delete_and_a_crash`, `test_host_keeps_its_port_after_a_killed_delete_and_a_crash`, `test_stream_client_keeps_its_port_after_a_killed_delete_and_a_crash`, `test_frames_are_counted_after_an_add_between_two_killed_deletes` and `test_frames_are_counted_once_after_a_delete_that_is_killed_beside_a_dead_tor`.
