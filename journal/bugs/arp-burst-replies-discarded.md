# Replies beyond 64 in one batch were discarded, although the host read

- **Found by:** a model's independent test of host ports.
- **Symptom:** Of 127 ARP requests, about 60 got no reply, and counted as `gateway_frame`.
- **Cause:** A batch reads all its frames before it writes, and a port stages at most 64 replies.
- **Fix:** While those are full and the port is not blocked, it reads no further frame.
- **Cost:** A host that floods its gateway is read at 64 requests for each batch.
- **Test:** `test_burst_of_arp_requests_is_answered`.
