# A capture's test took an ARP request for a packet

- **Found by:** a full CI run with sanitizers, on a loaded machine.
- **Symptom:** `test_tshark_reads_both_directions` got a frame without IP, and five of its six packets.
- **Cause:** The test. A ToR asks for a host's MAC address before a packet once 0.1 s, formerly 1 s, has passed since the host's announcement. A capture rightly shows and counts that request. With 0.12 s of sleep after each connection, the test failed in the same way; the 145 other tests in 16 files that read or count frames did not.
- **Fix:** The test captures 12 frames. Each must be an ARP frame from the gateway or exactly the next packet, and the six earlier packets must be among them. A link's capture must have only packets.
- **Test:** The same one, also with that sleep.
