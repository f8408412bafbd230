# The systemd unit never removed a namespace

- **Found by:** a model's independent test of the environment.
- **Symptom:** after `systemctl restart`, `netns add` failed because the namespace still existed.
- **Cause:** the unit's slave mount namespace has two mounts of each name, and one is covered. The unlink failed with `EBUSY`, which was ignored.
- **Fix:** on `EBUSY`, a thread unlinks the name from a private mount namespace in which it has detached both. Other errors are reported. The unit must allow new mount namespaces.
- **Cost:** none.
- **Test:** `test_down_in_a_slave_mount_namespace_removes_the_names`.
