# Frames of a device that was deleted beside a dead ToR were in no counter

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** a host sent 100 datagrams to its dead ToR and deleted its device. After the restart, `tap_kernel_drop` was 0.
- **Cause:** the kernel's counter ends with the device, and no process had it open while the ToR was dead.
- **First fix:** the launcher maps the counter of each TAP record. A ToR that starts without the recorded device reads it. `suvi netns add`, which replaces the record, stores the old count as `delete` does. It does so for a paused ToR too, which can be killed before it sees the deletion; a ToR that reloads the port discards the stored count. In a namespace that `netns add` creates, a tcx program on `lo` refers to the counter, which then needs no process.
- **Failed attempts:** the same program on `lo` of an attached namespace counted all 100 frames, and `down` and `netns delete` removed it. But once the user had deleted the fabric's name for the namespace, the program stayed on the user's `lo` after `down`.
- **Cost of that:** one inotify instance, one page for each TAP port, and a program of three instructions for each loopback packet of such a namespace. In a user's namespace, on a `taps` device and before Linux 6.6, the count is still lost if the launcher is dead too: a program on the user's `lo`, or a pin in a BPF file system, would outlast a killed fabric.
- **Fix:** the holders keep the counter with the device's queues, which replaces the launcher's mappings. An attached namespace gets the program on `lo` too, and `down` finds it by the user's own name if the fabric's is gone. The count is lost only if the ToR and both holders are dead, on a `taps` device or before Linux 6.6.
- **Test:** `test_frames_of_a_device_that_is_deleted_beside_a_dead_tor_and_launcher_are_counted`, `test_frames_of_a_deleted_device_are_counted_once` and their neighbors.
