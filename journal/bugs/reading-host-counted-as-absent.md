# A host that read during its ToR's ARP wait counted as absent

- **Found by:** a model's second reading of the campaign's excuses.
- **Symptom:** A host was absent for 3 s, read for 150 ms without answering ARP, and was absent for 3 s more. It lost all 20 packets.
- **Cause:** The [fix for crash-looping hosts](crash-looping-host-blocks-senders.md) ended an absence only with a written packet, and the ToR writes none for 200 ms.
- **Fix:** A client that closes with nothing unread has read the ARP request, which ends its absence. Linux reports any other close as `ECONNRESET`. The campaign no longer excuses the ARP wait.
- **Cost:** A crash-looping client that reads is not given up, but [gets its packets](looping-client-is-never-given-up.md).
- **Test:** `GatewayTest.ClientThatReadsDuringTheArpWaitEndsItsAbsence`, `StreamHostPortTest.CloseIsProgressOnlyIfTheClientHasReadEverything`.
