# A ToR that started after an interrupted `netns delete` miscounted

- **Found by:** a model's independent test of host ports.
- **Symptom:** after a handover, `tap_kernel_drop` was 300 for 100 lost frames. After a crash and another `delete`, 100 frames were in no counter.
- **Cause:** the command had [hidden the record](interrupted-delete-orphans-namespace.md). A successor took the inherited device for another one, and began its account again. A ToR that inherits nothing opens a stream port, and never reads the device's counter.
- **Fix:** a successor reads the hidden record of an inherited device. The case of a crash stays open.
- **Failed attempts:** none was built for the crash. A starting ToR that used the hidden record could open a device that a running `delete`, which has seen the ToR dead, is removing.
- **Test:** `test_frames_are_counted_once_after_a_killed_delete_and_a_handover`, and the expected failure `test_frames_are_counted_after_a_killed_delete_and_a_crash`.
