# A TAP host that changed its MAC address lost its packets for 10 s

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** about 900 of 1,200 datagrams went to the old address, and counted as delivered.
- **Cause:** Linux does not announce the change, and the ToR trusts an address for 10 s. The change also deletes the host's permanent neighbor entries.
- **Fix:** the port subscribes to its device's changes. A new address is a new connection, and queued frames with a former one teach the ToR nothing. After any change of a namespace's device, the port restores the entries. Frames of the batch that is running during the change are still lost, but [counted](unread-frames-uncounted.md).
- **Failed attempts:** none was built for that batch. Linux has no write that depends on the address, so a check before each write only narrows the race. Writing again after a later check would repeat the frames that came before the change. Making the host accept any address would change what a bridge or a macvlan on the device receives.
- **Cost:** two more descriptors for each TAP port, one of them polled.
- **Test:** `test_host_that_changes_its_mac_address_keeps_receiving` and `test_neighbor_entries_return_after_a_change_of_the_device`; `KnownIssueTest.FramesThatAreWrittenDuringAChangeOfTheMacAddressArrive`.
