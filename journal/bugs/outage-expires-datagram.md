# A ToR's own outage expired a TAP host's datagram

- **Found by:** an independent tester, a model. After [two other fixes](tap-port-spreads-datagram.md), 1 of 12 runs with ToR restarts still spread a datagram.
- **Symptom:** In a traced run, 97 fragments came between two of one datagram. The receiver would discard it, in no counter of the fabric.
- **Cause:** The ToR was dead for 0.6 s, and held the datagram's first 30 fragments. The host's earlier packets filled its send buffer, so it could not write the rest. The timeouts ran from the stored time of reading, so the successor's first read expired the datagram, and the host's older fragments came within it. A paused ToR did the same.
- **Fix:** The timeouts have a clock of their own. It starts anew with each process, and an interval between two reads adds at most 250 ms.
- **Two more causes,** found by reading, and shown only in virtual time:
  - The longer timeout for a blocked host applied only while the port had fragments queued. A paused queue can block the host with whole packets, and have fragments behind them. The reader now reports any paused queue.
  - A recovery queued the rest of a begun datagram at once, and held the others until they were complete. If the earlier process had released them all in the order of reading, two that ended together now came whole between two of its fragments. The rest is now held too: it leaves whole if it ends first, and otherwise all leave in the order of reading.
- **Not built:** restarting the timeouts only at a recovery, which misses a pause; storing each fragment's position in the queue, which needs a new layout and a write for each release.
- **Tests:** `TapFragmentQueueTest.OutageOfThePortDoesNotExpireADatagram`, `RecoveryKeepsDatagramsThatWereReleasedInTurnsInterleaved` and `TapQueueReaderTest.IncompleteDatagramIsHeldWhileAQueueOfWholePacketsIsPaused`.
- **Real processes:** With outages of 0.55 to 0.75 s of that ToR, 2 of 30 runs failed before, and 0 of 60 after. With the original faults, 0 of 60 failed after.
- **Cost:** A lone fragment waits for up to 5 s beside any paused queue. On an idle ToR with a probe period above 250 ms, it waits for two periods.
- **Open:** A socket that writes single fragments, and that the running port blocks within a datagram for over 5 s, can still lose it: `TapFragmentKnownIssueTest`. Without that timeout, a flood would keep a lone fragment back for good.
