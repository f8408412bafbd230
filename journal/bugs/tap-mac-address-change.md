# A TAP host that changed its MAC address lost its packets for 10 s

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** about 900 of 1,200 datagrams went to the old address, and counted as delivered.
- **Cause:** Linux does not announce the change, and the ToR trusts an address for 10 s. The change also deletes the host's permanent neighbor entries.
- **First fix:** the port subscribes to its device's changes. A new address is a new connection, and queued frames with a former one teach the ToR nothing. After any change of a namespace's device, the port restores the entries. Frames of the batch that is running during the change are still lost, but [counted](unread-frames-uncounted.md).
- **Failed attempts:** a tcx ingress program that marks each frame for another address as the host's. With 100 changes among 40,000 datagrams it lost none, against 201. But the host then accepted all 20 packets for an address that its device never had, and `test_frames_that_a_tap_host_discards_for_their_mac_address_are_counted` failed. A second program accepted only the address that the port had last read. It passed that test, and lost none of 48,000 datagrams in 100 changes, against 5. But closing a port then stopped the whole ToR for 32 to 42 ms, while the kernel detached the program. It also takes two more descriptors for each port, attaches under the RTNL lock in each handover, and needs root and Linux 6.6. Detaching it on the port's closing thread was not tried. Linux has no write that depends on the address, so a check before each write only narrows the race, and writing again after a later check would repeat frames.
- **Cost of that:** two more descriptors for each TAP port, one of them polled.
- **Fix:** that ingress program after all. The ToR writes only its own host's packets to a port, so there is no frame that the host should refuse for its address.
- **Test:** `test_host_that_changes_its_mac_address_keeps_receiving`, `test_tap_host_takes_frames_for_an_address_that_its_device_does_not_have` and `TapHostPortTest.FramesThatAreWrittenDuringAChangeOfTheMacAddressArrive`.
