# CNI ADD from a slave mount namespace gave a dead port

- **Found by:** an independent tester, a model.
- **Symptom:** ADD exited with 0, no ping was answered, and the next ADD got the same address.
- **Cause:** The ToR did not see the mount in `/run/netns`, took the namespace for deleted, and answered the reload with a stream port. The command did not check.
- **Fix:** The command also mounts the name in the ToR's mount namespace, names the runtime's file through `/proc`, and fails unless the ToR has the device.
- **Cost:** One more request for each `add`.
- **Test:** `test_runtime_in_a_slave_mount_namespace_gets_a_working_port`.
