# A backlog restored a MAC address that its host had left

- **Found by:** an independent tester, a model.
- **Symptom:** A guest behind a bridge announced a new address while 1,500 of its packets waited. It missed 4.3 s of packets, which counted as `delivered`. A guest that took over a TAP device's former address got no DHCP reply.
- **Cause:** The ToR took the source of any frame for the host's current address, although a TAP port lets ARP pass a backlog. A list of the device's own former addresses covered one case of that, and hid all IP frames of a guest that had one of them.
- **Fix:** Only an announcement is certain; see [the design](../neighbor-resolution.md#announcements-and-sources). The list is deleted.
- **Cost:** After an unannounced change, or a crash of its ToR, a TAP host's packets wait for one ARP answer, or 200 ms if it gives none.
- **Tests:** `TapNeighborTest`, `BacklogDoesNotRestoreTheMacAddressBeforeAnAnnouncement`.
