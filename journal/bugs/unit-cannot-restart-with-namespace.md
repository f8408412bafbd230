# The systemd unit could not restart after a `netns add`

- **Found by:** a model's independent test of operator commands, under systemd 252.
- **Symptom:** the stop and every later start failed with `EBUSY` for the namespace's name, so the fabric stayed down.
- **Cause:** `ProtectSystem` and `ProtectHome` make a mount namespace, whose root systemd moves on top of the original mounts. Those include the name, cannot be reached, and prevent the unlink. [The earlier fix](unit-leaves-namespaces.md) was tested without them. The error also ended the fabric's removal.
- **Fix:** the unit has neither setting. A name that cannot be removed is only a warning for `down` and `up`.
- **Failed attempts:** none was built. Detaching the root to reach those mounts needs `CAP_SYS_CHROOT`, and could propagate to other mount namespaces.
- **Cost:** `/usr`, `/etc` and `/home` are writable for the unit. With `CAP_SYS_ADMIN` it could remount them before.
- **Test:** `test_unit_has_no_mount_namespace` and `test_fabric_starts_again_after_a_down_that_cannot_remove_a_name`.
