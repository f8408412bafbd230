# A handover confirmed a MAC address for 10 s more

- **Found by:** a model's review of the code.
- **Symptom:** a successor sent no ARP request for 10 s, however old the address was. This was shown only in virtual time.
- **Cause:** it took the stored address as just confirmed. A TAP port also missed a change between its predecessor's last batch and its own start.
- **Fix:** the successor uses the address, but asks with the first packet. A TAP port passes on the device's address, and a different one is a new connection.
- **Cost:** one ARP request for each silent host after `suvi restart`.
- **Test:** `GatewayTest.HandoverDoesNotConfirmAMacAddress` and `MacAddressWatchTest`.
