# The page took a query's wait for its flow's (open)

- **Found by**: `test_merged_run_shows_a_wait_on_another_machine`, with 300 ms of delay on both uplinks of the destination's rack. It failed in 16 of 24 runs.
- **Symptom**: a one-packet flow took 2.2 s. The page said "for the window at tor-0-0" or "waits too short to be sampled", and did not name the delay.
- **Cause**: the delay took the uplinks down, so the notice waited at the other machine's ToR. The sender cannot read that ToR's custody, and sent a query. A query has its flow's 5-tuple, so its sampled waits count as the flow's, and the notice's waits count only after the flow's last one.
- **Not tried**: a sample that says whether its packet was a query. The sampler would have to read the hosts' payload, or the hosts would have to record when each flow's last byte arrived.
- **Tests**: the test of two machines has that delay as an expected failure, and also 60 ms, which keeps the links up and passed 24 of 24 runs. `test_delay_that_takes_links_down_is_named` has the former delay on one simulated machine, where no query is sent.
