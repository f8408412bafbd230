# Packets that a host discarded unread counted only as delivered

- **Found by:** a model's review of the exceptions in the guarantees.
- **Symptom:** no counter showed the packets that a stream client left unread when it closed, or those that a TAP host dropped just after a change of its MAC address.
- **Cause:** a successful write counts as the delivery.
- **Fix:** the counter `unread`. A stream port lists its writes, and every 10 ms forgets those that `SIOCOUTQ` shows as read. When the connection ends, it counts the rest. Their number is also in `SWITCH.state`, for the next start after a crash. A TAP port adds the device's `rx_otherhost_dropped`. That counts joined TCP segments as one (11 for 305 in a model's independent test), so after such writes the port checks the address, and adds the others.
- **Failed attempts:** The first version counted only at `ECONNRESET`. A model's independent test showed that it missed a client that called `shutdown` or was replaced, because the ToR then closes first. Not built: `SIOCOUTQ` at the disconnection is zero, because the close frees the queue. Writing the packets again would repeat those that were read after the last sample.
- **Cost:** such a client may still read the packets that were counted. Two system calls every 10 ms for each stream port with traffic, and two for each batch of joined segments.
- **Test:** `TapHostPortTest.WithoutEbpfEachJoinedSegmentForAFormerMacAddressCountsAsUnread`, `test_packets_that_a_closing_client_leaves_unread_are_counted` and `test_tap_host_takes_frames_for_an_address_that_its_device_does_not_have`.
