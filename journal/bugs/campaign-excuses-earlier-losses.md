# The campaign excused every loss that preceded a fault

- **Found by:** a model's review of why 1.4 million seeds had missed the losses that independent tests showed.
- **Symptom:** seeds passed although the switch could duplicate a packet, send packets to a dead incarnation and drop those of a connected host.
- **Cause:** each excuse was one upper bound on the send time, which any impairment or unrelated outage extended, often to the scenario's end. And 120 P of independent faults did not form the sequences behind those bugs.
- **Fix:** `LossLog` records when each loss is counted, and matches the missing packets to those counts within intervals. The `stale-state` variant draws the sequences.
- **Failed attempts:** two first rules were stricter than the manual. A start that is killed leaves its `ingress_crash` count to the next, and a host that connects briefly and receives nothing stays absent. "Briefly" must include the ToRs' pauses. Including the ARP timeout too [hid a loss](reading-host-counted-as-absent.md).
- **Cost:** none measurable in 2,000 seeds.
- **Test:** `OutageHistoryTest`, `LossLogTest` and `StaleStateCampaignTest`. Of the first 1,000 `stale-state` seeds, 3 fail without the [window fix](handover-after-sequence-gap.md), 3 without the [required answer](packets-sent-to-dead-incarnation.md), and 5 without the rules on [newer evidence](stall-drops-packets-for-returned-host.md).
