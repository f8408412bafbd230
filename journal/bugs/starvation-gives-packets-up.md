# Starved switches and hosts were taken for dead

- **Found by:** independent testers, models, and runs of `large` on 64 machines.
- **Symptom:** with starved aggregation switches, 2.7 million of 8.8 million packets between healthy hosts were dropped as `hold_timeout`. So were those for a host that got no CPU time for 5 s, behind a link that lost over 99%, after merged carrier losses or a long ARP retry, behind a wrong key, and for a client whose connections were too brief.
- **Cause:** `hold_timeout` of silence ordered the drop, although the buffers had room.
- **Fix:** it [only permits one](../expiry-permits-a-drop.md), unless the destination is known to be gone. The hold buffer also covers the ARP margin, which filled it under a short `hold_timeout`.
- **Cost:** packets for a destroyed machine wait 12 times as long.
- **Test:** the suite `RetentionTest`, `test_packets_wait_for_stopped_transit_switches`, `test_stall_of_the_hosts_loses_nothing`, `HoldBufferTest.TakesTheLineRateDuringTheArpRetryOfAnUnreachableMachine`, and `suvi campaign --variant starvation`.
