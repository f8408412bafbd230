# A stream client's unannounced MAC address is not used (a limit)

- **Found by:** a model's reading of the gateway. A model's independent test of host ports found the same behind a bridge, where a recreated guest missed 771 of 1,200 datagrams.
- **Symptom:** Frames keep the old destination address, although the client would answer ARP. A client that filters by address loses them, and they count as `delivered`.
- **Cause:** A ToR trusted an address for 10 s after the host's last frame. Unlike a TAP device, a stream socket reports no change, and neither does a device whose bridge has another guest.
- **Change:** The ToR asks again after 1 s, its interval for all other requests. That removes a constant, and nine tenths of the loss. Any frame from the host's IP address still ends the loss at once.
- **Later:** A host that answers is asked again after 100 ms; see [the interval](../neighbor-resolution.md#announcements-and-sources).
- **Why no design removes the rest:** Let the ToR write a frame F to the old address. In one run the host changes its address just before it takes F, and discards it. In another it does so just after, and has it.
  The host sends nothing in between, so the ToR's inputs are the same in both runs, for ever, whatever it asks before or after F. If it writes F again, the second run has a duplicate. If it does not, the first has a loss.
  For the same reason no counter can be exact. The only way out is a destination that both addresses accept, and Linux discards TCP that is not sent to its own unicast address (`tcp_v4_rcv`).
- **Failed attempts:** trusting an address for only 1 ms, and then holding packets for an ARP reply. The test passed, but a client that ignores ARP, as it may, got its next packet 201 ms late, and a change within that 1 ms still goes unnoticed.
- **Not built:** counting the packets since the last answer as `unread`. That is an upper bound only if the ToR asks every host each second, even one that is sending, and it would then count a second of delivered packets at each announced change.
- **Tests:** `test_silent_change_of_a_mac_address_is_found_after_one_second`; `test_stream_client_that_changes_its_mac_address_silently_keeps_receiving`, an expected failure.
