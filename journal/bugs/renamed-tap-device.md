# A host that had renamed its device was cut off by a ToR crash

- **Found by:** a model's independent test of host ports.
- **Symptom:** the new ToR created an empty `eth0` and reported the host as connected. The renamed device's drops were not counted, and `netns delete` left it behind.
- **Cause:** the device was known only by its first name.
- **Fix:** the ToR and the commands find a namespace's device by its index, and one of `taps` by a random alternative name that the ToR gives it. In a namespace, only `netns add` creates a device.
- **Failed attempts:** the index also for `taps`. A model's test of the fix created the switch's namespace again, and the stale index then named another device, which got the packets or was deleted.
- **Cost:** none.
- **Test:** `test_renamed_device_of_a_namespace_remains_the_port` and `test_renamed_device_of_the_topology_remains_the_port`; `test_other_device_with_the_index_of_a_listed_one_is_left_alone`.
