# Frames of a device that is deleted beside a dead ToR are in no counter (open)

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** a host sent 100 datagrams to its dead ToR and deleted its device. After the restart, `tap_kernel_drop` was 0.
- **Cause:** the kernel's counter ends with the device, and no process has it open while the ToR is dead.
- **Fix:** none, and none was tried. The launcher could keep each counter open, as `suvi netns delete` does during its removal.
- **Test:** `test_frames_of_a_device_that_its_host_deletes_beside_a_dead_tor_are_counted`, an expected failure.
