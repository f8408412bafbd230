# A congested underlay looked like an MTU below 576

- **Found by:** an independent tester, a model.
- **Symptom:** behind a full queue of 5,000 bytes, links reported an MTU of 0 and ended their sessions. After 10 to 20 s, 34 to 128 of 144 to 270 packets were given up.
- **Cause:** a queue that counts bytes admits small datagrams and drops large ones. 24 lost probes of 548 bytes blocked the link, however many of the small queries were lost or late too. The removed link then [ordered the drop](../expiry-permits-a-drop.md).
- **Fix:** a query without a timely reply restarts that count, and a blocked link is only silent, not closed. In three runs of 75 s with 85 to 94% loss, no packet was lost; one still blocked a link three times.
- **Cost:** a link that really has such an MTU, and also loses or delays small datagrams, is blocked later or never. Its losses then keep traffic away from it.
- **Test:** `SizeDiscoveryTest.FullQueueThatAdmitsOnlySomeSmallDatagramsEndsNoSession`.
