# Above 400 Mbit/s, one rack's outage stopped a sender's other flows

- **Found by:** an independent tester, a model.
- **Symptom:** a host sent 900 Mbit/s to a rack whose ToR was dead for 4.5 s. After 187,000 packets, its flow to a healthy rack stopped for 1.9 s.
- **Cause:** the automatic hold buffer ended at 256 MiB for each port. That constant is older than the two limits that protect something: the time of a recovery, and the memory that is available.
- **Fix:** stalled destinations may fill 2 GiB, which is near what a ToR can recover in half of the default `hold_timeout`. The same run now holds 321,000 packets, and the other flow waits under one probe period (three runs). Destinations that are only late or far keep 256 MiB, since more would be a standing queue.
- **The mapping:** it was sized for every port's limit at once, which would now be 256 GiB for 16 ports. It follows the limit for a recovery instead: 20 GB at the default `hold_timeout`, less than before for such a rack. With a long `hold_timeout` that limit is high, and a simulator maps all ToRs, so fabrics above 4,096 hosts get a smaller buffer, down to the former one at 32,768.
- **Test:** `HoldBufferTakesAGigabitLinkForHoldTimeout`.
- **Cost:** above 200 Mbit/s, a port with a failed destination can take up to eight times the RAM, within the ToR's memory budget.
- **Open:** a ToR accepts about 1.9 million full-size packets in all, or 4.5 million small ones (computed). More needs a recovery that forwards while it reads, which was not attempted.
