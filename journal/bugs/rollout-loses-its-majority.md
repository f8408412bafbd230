# A rollout that removed racks lost its own majority

- **Found by:** a model's independent test of operator commands.
- **Symptom:** one of five racks was down, and a file removed two others. Once their machine had stopped, the remaining machines refused the file.
- **Cause:** the majority counts the removed racks too, and its only exception needed every rack that stays.
- **Fix:** `apply` needs no majority if the remaining ends of the removed links are all reachable, and stay joined through reachable switches. Each path through a removed link then has a detour that no other side can drain.
- **Rejected design:** counting only the racks that stay [gives both sides a majority](partitioned-machines-drain-all-paths.md).
- **Cost:** none. A minority still refuses a file that takes a link from an unreachable switch that stays.
- **Test:** `test_smaller_side_removes_racks_only_by_force`.
- **Later:** the majority can drain that detour once the partition shifts, so [`--force`](../recorded-drains.md) replaced this exception.
