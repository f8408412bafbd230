# A full Btrfs killed every switch and the supervisor

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: with the fabric's directory in a `/tmp` on Btrfs that was full for 3 s, all processes died of SIGBUS. A read-only `/dev/shm` failed `up`.
- **Cause**: on a copy-on-write file system, `fallocate` covers only the first write of a page.
- **Fix**: `up` does not fall back to a `/tmp` on Btrfs, ZFS or bcachefs, and says how much space `/dev/shm` needs. `FS_NOCOW_FL` would not do: Linux honors it for a mapped write on a full disk only since commit 6599716de2d6 of 2025. A read-only `/dev/shm` counts as too small.
- **Cost**: such a machine needs a larger `/dev/shm`. An overlay hides the type of the file system below it, but not its figures: one without an inode count is taken for Btrfs. One with a free inode for each 64 free bytes is taken for bcachefs (`bch2_statfs`). Another file system has such figures only by coincidence.
- **ZFS** was first told by its figures too, which missed a record size of 4 KB and a project quota. Now `up` preallocates a file and reads its blocks: ZFS [reports success and leaves it sparse](https://github.com/openzfs/zfs/pull/10408). The test injects that result.
- **Rejected design**: refusing every overlay would stop `up` in most containers with a small `/dev/shm`, and the upper directory's path is not visible from inside one.
- **Test**: `test_up_maps_no_file_on_btrfs` in `tests/system/test_fabric_directory.py` injects the file system's type, and `test_up_maps_no_file_on_an_overlay_of_btrfs`, `test_up_maps_no_file_on_an_overlay_of_zfs` and `test_up_tells_the_file_system_of_an_overlay_by_its_free_inodes` an overlay's figures. The fix was not run on a real Btrfs, ZFS or bcachefs.
