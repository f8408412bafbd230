# A TAP port spread a datagram that its host had written in one piece

- **Found by:** an independent tester, a model, in 2 of 41 runs of one seed, without a trace: a packet socket, an MTU of 576, and fragmented flows that changed their class. Without the fragment gate, that seed failed in 21 of 30 runs.
- **Symptom:** 67 to 134 fragments came between two of one datagram, also without a fault.
- **Cause:** A trace showed that each spread datagram had timed out. A socket that writes single fragments can block within a datagram, because its earlier ones fill its send buffer. The port had stopped reading those queues to wait for this datagram, so both waited for 500 ms. Then it released the part that it held, and the older datagrams came within it.
- **Fix:** While other fragments wait for the port, a held datagram that keeps nothing else back has a timeout of 5 s. The other queues go on after 500 ms as before, the host finishes the datagram, and it leaves whole.
- **Wrong guess:** that restarts were the cause, since the first failures followed them. That was a second fault, found by reading: a recovery put held datagrams before the rest of one that had begun to leave. That rest now goes first.
- **Tests:** `TapInputQueueTest.DatagramOfAHostThatOtherQueuesBlockLeavesWhole` and `RecoveryPutsNoDatagramWithinOneThatHasBegunToLeave`. Without faults, 5 of 6 runs failed before, and 0 of 6 after.
- **Cost:** A lone fragment beside other fragments is delivered after up to 5 s.
- **Still open:** with kills and restarts of the sender's ToR, 1 of 12 runs of that seed spread one datagram by 84 fragments. It is not traced.
