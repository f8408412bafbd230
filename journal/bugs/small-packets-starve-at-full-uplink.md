# A flow of small packets fell behind at a full uplink

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** Jumbo packets and their repetitions filled a lossy uplink. A flow of 400 kbit/s beside them delivered 663 of 1,500 packets in time.
- **Cause:** Channels took turns of one packet, so the flow got 100 bytes for each 8,900 of the other. Its window was open throughout.
- **Fix:** A channel keeps its turn until it has sent half of `host_mtu`.
- **Failed attempts:** Repeating the small records too did not help.
- **Cost:** In that test, the jumbo flow delivers 8% less.
- **Test:** `ImpairedLinkTest.SmallFlowKeepsUpBesideRepeatedPiecesOfJumboPackets`.
