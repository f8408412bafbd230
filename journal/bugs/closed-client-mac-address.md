# Packets went to the MAC address of a client that had left

- **Found by:** a model's independent test of host ports.
- **Symptom:** After a client sent and closed, the port's next host lost all its packets for 10 s, and they counted as `delivered`.
- **Cause:** The disconnection cleared the address, but the old connection's frames were read afterwards and confirmed it again.
- **Fix:** The driver marks input that is not of the connected client, and the port learns nothing from it. A connection after a handover never reuses the inherited connection's id.
- **Cost:** One flag for each frame.
- **Test:** `GatewayTest.IgnoresTheMacAddressInTheLastFramesOfAClosedClient`, `StreamHostPortTest.OnlyInputOfTheConnectedClientIsCurrent`.
