# A host that had renamed its device was cut off by a ToR crash

- **Found by:** a model's independent test of host ports.
- **Symptom:** the new ToR created an empty `eth0` and reported the host as connected. The renamed device's drops were not counted, and `netns delete` left it behind.
- **Cause:** the device was known only by its first name.
- **Fix:** the record has the device's index, by which the ToR and the commands find it and read its drops. In a namespace, only `netns add` creates a device.
- **Cost:** none.
- **Test:** `test_renamed_device_of_a_namespace_remains_the_port` and `test_renamed_device_of_the_topology_remains_the_port`.
