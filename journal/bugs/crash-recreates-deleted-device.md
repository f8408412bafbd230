# A ToR crash recreated a deleted device without its address

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** 100 of 100 packets counted as delivered, and the host's kernel dropped them.
- **Cause:** a starting ToR created any missing device.
- **Fix:** in a namespace the port stays disconnected until `netns add`.
- **Cost:** none.
- **Test:** `test_packets_wait_for_a_device_that_was_deleted_before_a_tor_crash`.
