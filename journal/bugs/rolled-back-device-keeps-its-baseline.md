# A rolled-back `taps` device kept its first baseline

- **Found by:** a model's independent test of host ports.
- **Symptom:** `apply` adds a user's device to a ToR without capabilities, and rolls back. Another program reads 20 frames from the device. After the next `apply`, `tap_kernel_drop` is 20. No frame is lost.
- **Cause:** `TapLossAccount` continues a stored account with the same device id, although the port was removed in between. Since 768ed65, it takes the root qdisc's packet count as the sent count.
- **Failed attempts:** A port that closes resets its stored account, so that the next device starts at the current read count. The test passed, but `test_frames_are_counted_once_after_a_delete_that_is_killed_beside_a_dead_tor` counted 200 frames instead of 100: the stored account is also what prevents a second settlement of one device.
- **Fix:** an account belongs to a random id in the device's record, which each `apply` draws anew.
- **Test:** `test_frames_of_another_reader_are_not_counted_after_a_rollback`.
