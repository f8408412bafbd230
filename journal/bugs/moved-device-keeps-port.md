# A second `netns add` left the ToR with a device that the host had moved

- **Found by:** a model's independent test of operator commands.
- **Symptom:** a host moved its device to another namespace, and `netns add` failed beside its paused ToR. A second `add` succeeded, but the host's packets went nowhere.
- **Cause:** the first command had created a new device. The ToR still had the old one open, so the second command saw a connected host, and asked for no reload.
- **Fix:** it also requires the recorded device's carrier, which a TAP device has only while it is open.
- **Cost:** one rtnetlink request.
- **Test:** `test_second_add_replaces_a_device_that_the_host_has_moved`.
