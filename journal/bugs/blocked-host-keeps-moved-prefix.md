# The packets for a host that took none did not follow their prefix

- **Found by:** an independent tester, a model.
- **Symptom:** A namespace's device went down, and its prefix was moved. None of the 100 waiting datagrams reached the new host.
- **Cause:** Only the channel of a disconnected host was sealed. A device that is down, like a client that hangs, stays connected.
- **Fix:** A port whose last write was blocked seals too, and discards the channel's staged frames before its next write. No port writes a frame in part, so none of them has reached the host. In 3 of 40 runs of the first version, an earlier report of the connected host ended the recall, so only that of a ready host does.
- **Test:** `test_packets_for_a_device_that_is_down_follow_their_prefix`, `test_packets_that_a_hung_client_has_not_taken_follow_their_prefix`, and `RecallTest`, whose hosts now block at random.
