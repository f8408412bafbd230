# Frames between an interrupted `netns delete` and the next were in no counter

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** `delete` was interrupted after the ToR had closed the device. The host sent 30 datagrams, and after the next `delete`, `tap_kernel_drop` was 0.
- **Cause:** a running ToR settles a device's account when it closes it, and the second command finds it closed.
- **At first not fixed.** Random kills of `add`, `delete` and the ToR together also show [another loss](retried-add-has-no-frame-counter.md), with or without the attempt below.
- **Failed attempts:** a ToR that reloaded a stream port settled the stored account with the hidden record's counter. That counted all 30. But the device still exists then: after a second interruption and an `add`, the kernel's drop counter added the same frames again, 200 for 100. Each frame of a stream client in between also hid one loss. Not built: opening the device again before its removal, which would write the packets that wait for a stream client to the namespace.
- **Fix:** `delete` removes the device first, and then has the ToR close the port. So the host never sends on a device that no port counts.
- **Test:** `test_frames_between_a_killed_delete_and_the_next_are_counted`.
