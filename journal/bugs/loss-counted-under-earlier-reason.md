# A packet for a paused rack is counted under an earlier reason (open)

- **Found by:** the simulated campaign, `stale-state` seed 8202014205.
- **Symptom:** A host was given up as disconnected, and returned. Its ToR then paused for 1.2 times `hold_timeout`. A packet that was sent 38 P before its drop counted as `host_disconnected`, which nothing excused.
- **Cause:** Not traced. In the replay, the drop follows the removal of the rack's links, when another ToR counts its packets as `hold_timeout`. The idle channel seems to have kept its earlier reason. Whether a shorter pause loses the packet too was not tried.
- **Fix:** None, and none was tried.
- **Test:** `KnownIssueTest.PacketForAPausedRackIsNotCountedUnderAnEarlierReason`.
