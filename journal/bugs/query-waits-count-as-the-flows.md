# The page took a query's wait for its flow's

- **Found by**: `test_merged_run_shows_a_wait_on_another_machine`, with 300 ms of delay on both uplinks of the destination's rack. It failed in 16 of 24 runs.
- **Symptom**: a one-packet flow took 2.2 s. The page said "for the window at tor-0-0" or "waits too short to be sampled", and did not name the delay.
- **Cause**: the page inferred when a flow's data had arrived, from the end of its last sampled wait. The delay took the uplinks down, so the notice waited at the other machine's ToR. The sender cannot read that ToR's custody, and sent a query.
  A query has its flow's 5-tuple, so its waits moved the inferred arrival to the end of the flow, and hid the notice's.
- **Fix**: the notice carries the time at which the last packet arrived, in its unused 31 bits, and `flows.csv` has it as `delivered_s`. Before that time only the data's waits count, and after it only the notice's, or else the query's. The inference is gone.
- **Rejected**: a flag for queries in the sample, which needs the switch to know the hosts' packets; and the time of the first query, which would have left the inference in place for all other flows.
- **Effect**: the test passed 10 of 10 runs. `bench/cause_accuracy.py` confirms 98.3% of the named faults, and names 76% of the slowed flows'; it was 98.6% and 79% before this and the changes to the transport, which were not measured apart.
- **Tests**: the test above, and `TheNoticeAndTheAnswerToAQueryCarryTheDeliveryTime`.
