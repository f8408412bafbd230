# First fragments without a rest filled the port's queue

- **Found by:** a model's independent test of host ports.
- **Symptom:** beside 25,000 lone first fragments a second, on a link with a load of 41%, another flow lost 60% of its packets as `tap_overflow`.
- **Cause:** nothing bounded the frames that [wait for the last fragment](shaper-classes-interleave-fragments.md). A full queue drops from the largest flow, and each selection visited all waiting flows.
- **First fix:** once over 64 flows or half of the queue's capacity wait, no datagram waits for `hold_timeout`.
- **Failed attempts:** letting those datagrams wait all the same, to avoid the cost below, left 65 of 65 and 170 of 200 frames in the queue in `WaitingDatagramsDisplaceNoFrame`, where they take the capacity of other flows.
- **Cost of that:** during that time, datagrams keep the shaper's order.
- **Fix:** no datagram waits in the port any more.
- **Test:** `TapFragmentQueueTest.IncompleteDatagramsDelayNoFrame`.
