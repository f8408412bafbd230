# A stream client's unannounced MAC address is not used (open)

- **Found by:** a model's reading of the gateway. A model's independent test of host ports found the same behind a bridge, where a recreated guest missed 771 of 1,200 datagrams.
- **Symptom:** Frames keep the old destination address, although the client would answer ARP. A client that filters by address loses them.
- **Cause:** A ToR trusts an address for 10 s after the host's last frame. Unlike a TAP device, a stream socket reports no change, and neither does a device whose bridge has another guest.
- **Fix:** None is possible. The ToR's inputs are the same whether or not the client has changed its address, and it can change it between an ARP reply and the next frame. Only the broadcast address is always right, and Linux ignores TCP that is sent to it. Any frame from the host's IP address ends the loss.
- **Failed attempts:** trusting an address for only 1 ms, and then holding packets for an ARP reply. The test passed, but a client that ignores ARP, as it may, got its next packet 201 ms late, and a change within that 1 ms still goes unnoticed.
- **Test:** `test_stream_client_that_changes_its_mac_address_silently_keeps_receiving`, an expected failure.
