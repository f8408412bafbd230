# After a crash, a ToR replaced a `taps` device that had moved

- **Found by:** a model's test with the steps of the CNI plugin `host-device`.
- **Symptom:** the host was unreachable, `health` reported nothing, and its packets counted as `delivered`.
- **Cause:** the start looked for the device only in the switch's namespace, found none, and created another.
- **Fix:** the holders keep the descriptors, which tell the device's namespace. Without them, the start looks for the device's alternative name in every namespace that a mount or a process holds. The port then restores the neighbor entries and the qdiscs, which a move resets, and closes the device when that namespace is abandoned.
- **Cost:** one pass over `/proc` when a `taps` device is not in the switch's namespace, as at its creation.
- **Test:** `test_port_follows_a_device_that_has_moved_to_another_namespace` and `test_port_keeps_no_namespace_alive_to_which_its_device_has_moved`.
