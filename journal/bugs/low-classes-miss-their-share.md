# On slow links, low classes got a tenth of their minimum share

- **Found by:** an independent tester, a model, with one backlogged channel of each class on a 10 Mbit/s link.
- **Symptom:** Default got 0.3% instead of 3%, and bulk 0.2% instead of 2%.
- **Cause:** A class earns its share only while it has a record in the link's queue. At 2% of 10 Mbit/s, even a lone packet waits 60 ms there. The delay law took that for congestion, and paced the channel so that the queue was empty 88% of the time.
- **Fix:** A record that a higher class has passed reports no delay if it leaves less than two packets of its class behind, as in CoDel: no smaller window could keep the class busy. A ToR also queues one more packet of a class that waits behind a higher one, since training lost 18% of its share at 20 Mbit/s when its only record left early in a batch.
- **Rejected:** subtracting all the time of higher classes, which would let a low class queue 50 times the target; and a window floor of one packet, which an incast needs to be lower.
- **Test:** `ClassSharesTest.LowClassesGetTheirMinimumSharesOfSlowLinks`. Simulated, for uplinks and downlinks of 5 to 100 Mbit/s: bulk had 0.22 to 2.0%, and now has 1.95 to 2.0%; training on an uplink had 20.6 to 24.8%, and has 24.6 to 25.0%.
- **Cost:** None measured for higher classes, beyond the shares that are now served.
