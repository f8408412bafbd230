# A ToR routed frames for other MAC addresses

- **Found by:** a model's independent test of host ports.
- **Symptom:** Behind a bridge whose entry had expired, 300 datagrams arrived with over 3,000 duplicates: each flooded one looped until its TTL expired.
- **Cause:** The port never read the destination MAC address.
- **Fix:** A frame for another unicast address is refused as `unsupported_type`.
- **Failed attempts:** Checking only the destination left a loop of a ToR's own broadcast frames between two bridged ports. Those are refused too (`GatewayTest.RefusesAFrameThatAnotherTorHasSent`).
- **Cost:** One comparison for each frame. A stream client must use `gateway_mac`, as the manual has always said.
- **Test:** `GatewayTest.RefusesAFrameForAnotherStation`.
