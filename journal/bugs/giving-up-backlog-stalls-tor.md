# Giving up a backlog stalled the whole ToR

- **Found by:** models' independent tests of custody and of overload.
- **Symptom:** when a dead rack's backlog expired, other hosts' packets were 30 to 45 P late, and links went down. If a host had expired before its ToR died, its senders' ToRs took a whole core for 5 s, and other hosts fell to 20% of their rate.
- **Cause:** `DropQueuedPackets` popped the whole queue in one batch, and pushed back what was too young. An expired channel did that in every period, even when no report had advanced the cutoff.
- **Fix:** the queue extracts old packets from the heads of its flows, and touches no others. All channels share a budget for each batch.
- **Cost:** a backlog of millions of packets takes about a second to be given up.
- **Test:** `BacklogTest.LargeBacklogIsGivenUpOverSeveralBatches` and `BacklogThatWaitsForAReportCostsLessThanItsAcceptance`.
