# Frames of a device that no ToR had opened were in no counter

- **Found by:** a model's search for the cause of [another loss](retried-add-has-no-frame-counter.md).
- **Symptom:** `add` is killed before the ToR's reload, the ToR dies, and a second `add` succeeds. The host sends 50 datagrams. After `delete` and a restart, `tap_kernel_drop` is 0.
- **Cause:** `delete` reports the device's sent-frame count, and the ToR settles it against the port's stored account. That is still the account of the previous device, so each frame that was read from that one hides one loss. If the previous device has sent nothing, all 50 are counted.
- **At first not fixed.** The report would have to name its device, which changes the format of the shared state.
- **Failed attempts:** A port that closes resets its stored account, so that the next device starts at the current read count. The test passed, but `test_frames_are_counted_once_after_a_delete_that_is_killed_beside_a_dead_tor` counted 200 frames instead of 100: the stored account is also what prevents a second settlement of one device.
- **Fix:** the report names its device. If the port has no account for that, all its frames go into a total of their own, which the ToR counts at its next start or reload.
- **Test:** `test_frames_of_a_device_that_no_tor_has_opened_are_counted`.
