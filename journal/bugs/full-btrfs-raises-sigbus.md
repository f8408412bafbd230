# A full Btrfs killed every switch and the supervisor

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: with the fabric's directory in a `/tmp` on Btrfs that was full for 3 s, all processes died of SIGBUS. A read-only `/dev/shm` failed `up`.
- **Cause**: on a copy-on-write file system, `fallocate` covers only the first write of a page.
- **Fix**: `up` does not fall back to a `/tmp` on Btrfs, ZFS or bcachefs, and says how much space `/dev/shm` needs. `FS_NOCOW_FL` would not do: Linux honors it for a mapped write on a full disk only since commit 6599716de2d6 of 2025. A read-only `/dev/shm` counts as too small.
- **Cost**: such a machine needs a larger `/dev/shm`. An overlay hides the type of the file system below it, but not its figures: one without an inode count is taken for Btrfs. ZFS and bcachefs have no such mark.
- **Still open**: refusing every overlay would stop `up` in most containers with a small `/dev/shm`, and the upper directory's path is not visible from inside one. `test_up_maps_no_file_on_an_overlay_of_zfs` injects such figures, and is an expected failure.
- **Test**: `test_up_maps_no_file_on_btrfs` in `tests/system/test_fabric_directory.py` injects the file system's type, and `test_up_maps_no_file_on_an_overlay_of_btrfs` an overlay's figures. The fix was not run on a real Btrfs.
