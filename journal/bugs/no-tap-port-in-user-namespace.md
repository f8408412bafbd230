# No TAP port could be created in a user namespace

- **Found by:** an independent tester, a model.
- **Symptom:** `netns add` failed with `SIOCSIFTXQLEN: Operation not permitted`. It had worked in 0.4.0.
- **Cause:** that ioctl checks for `CAP_NET_ADMIN` in the initial user namespace, and no test used another.
- **Fix:** the length is set by rtnetlink, like the device's other settings, which checks the namespace's owner.
- **Test:** `test_tap_port_works_in_a_user_namespace`.
