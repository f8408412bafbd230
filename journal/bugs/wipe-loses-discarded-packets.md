# A wipe lost packets that the ToR had discarded long before

- **Found by:** an independent tester, a model.
- **Symptom:** 100 packets were sent to a disconnected host, and its ToR reported that it had discarded them. It lost its state 2 s later. None arrived when the host connected.
- **Cause:** A packet that was sent to one incarnation may never go to another. A report of its absence does not help: the host can return, and take a copy that a paused switch has delayed.
- **Fix:** Once the host has been disconnected for the stall timeout, the channel recalls such packets with the seal that prefix moves use. The seal is stored, so no copy can be written afterwards. The packets return to the front of the channel's own queue as unsent ones.
- **Options:**
  - Trust the report. That can deliver a packet twice.
  - Let the report refuse all copies up to its echoed timestamp. That needs no new sequences, but the refusal would have to outlive a restart of the egress ToR, which is a new stored field.
  - Return the packets as a prefix move does. That enqueues the whole backlog again, and resets its ages and the channel's evidence, so a host that keeps reconnecting would never be given up.
- **Cost:** Copies that the egress ToR had queued for the host are sent again. If the host stays away, the recalled packets count as `dropped` instead of `unconfirmed`, and cause ICMP errors. Packets that were all queued at the egress ToR are not recalled; a wipe still takes those.
- **Test:** `BacklogTest.WipeLosesNoPacketThatItsTorHadDiscardedForAnAbsentHost` and `DelayedCopyOfARecalledPacketIsNotDeliveredBeforeAWipe`.
