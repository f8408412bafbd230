# Packets were dropped while a healed, lossy link was connecting

- **Found by:** a model's independent test of the core.
- **Symptom:** a rack's only uplink lost 30%, was cut for over `hold_timeout`, and healed. Packets that were sent up to 8 P after that were dropped.
- **Cause:** a channel that had given its rack up kept new packets for 5 P and 4 round trips. A removed link sends one hello in 4 P, so one lost hello used that time up.
- **Fix:** such packets wait 32 P longer, which covers eight hellos.
- **Cost:** the ICMP error for a dead rack comes 32 P later.
- **Test:** `GiveUpEvidenceTest.PacketForAReturnedRackOutlastsAHandshakeWithLostHellos`.
