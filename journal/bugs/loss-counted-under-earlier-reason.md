# A packet for an unreachable rack was counted under an earlier reason

- **Found by:** the simulated campaign, `stale-state` seed 8202014205.
- **Symptom:** A host was given up as disconnected, and returned. Its ToR then paused for over `hold_timeout`, and a packet for it counted as `host_disconnected`.
- **Cause:** The expired route decided what was given up, but the idle channel's last report on the host gave the reason.
- **Fix:** Behind an expired route, the reason is `hold_timeout`.
- **Cost:** Not measured.
- **Test:** `GiveUpTest.ExpiredRouteOutranksAnOldReportOfADisconnectedHost` and `CampaignSeedTest.PacketForAPausedRackIsNotCountedUnderAnEarlierReason`.
