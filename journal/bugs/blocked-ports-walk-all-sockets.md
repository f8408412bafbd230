# Blocked stream ports made late ToRs later

- **Found by:** a developer, a model, in the profile of a saturated step on `reference`.
- **Symptom:** `unix_diag_handler_dump` took 7% of the CPU time, and single ToRs stalled for seconds. It did not appear on cores with time to spare.
- **Cause:** The kernel answers a `sock_diag` query by walking all Unix sockets of the namespace, and a port needs two for its client's unread bytes: about 1 ms with 4,096 hosts. Each connection asked at its first blocked write, for a baseline. It asked again 50 ms after the *start* of the batch that blocked, which a preempted batch had already used up. A late ToR writes bursts, so its ports block just when CPU time is short.
- **Fix:** The baseline is the IP packets that the port has written. The next batch starts the wait for the first query, which comes at most four intervals after the write.
- **Wrong first version:** It counted ARP frames too, so a client that read only its ARP reply looked like a reader and was never given up. `test_client_that_keeps_connecting_and_never_reads_stops_no_other_flow` showed that.
- **Cost:** The first partial read after a write can be seen one batch later.
- **Tests:** `FirstBlockedWriteNeedsNoQuery`, `BatchThatFollowsALongOneGivesTheClientTimeToRead`.
