# A slow reader in another network namespace lost its runs

- **Found by:** an independent tester, a model.
- **Symptom:** A stream client in a container read a frame every 0.4 s on 10 Gbit/s links. Its packets were given up as if it read nothing: 2,460 of 3,000.
- **Cause:** `sock_diag` cannot see such a client's socket, so only `SIOCOUTQ` shows its reads, and that falls only when a whole socket buffer has been read. The port wrote each entry separately for that reason, but an entry had become a run of up to 63 packets.
- **Fix:** For such a client, each packet of a run is one message of a single `sendmmsg`. The run must stay atomic, because it has one sequence. So the port first checks that `SO_SNDBUF` has room for an upper bound on all messages, and the kernel stores each message's length in the state file. The frames go through the state's read buffer, so the next process sends the rest of a run that a kill has cut, into the reserved room.
- **Wrong guess:** that a `sendmmsg` that never waits also ignores signals, as the source of older kernels suggests. On Linux 7.3, 484 of 500 kills of a test program cut one. The first version had no stored copy, and its kill test failed in every run.
- **Rejected designs:**
  - Writing packet by packet, and storing the offset. The ingress ToR can give up or recall a run that is half written, which would miscount or repeat its first packets.
  - Entering the client's namespace for `sock_diag`. It needs `CAP_SYS_ADMIN`, and does nothing for a kernel without `CONFIG_UNIX_DIAG`.
  - Splitting runs only once the socket is full. By then it holds whole runs, which a client that has just become slow reads unseen.
- **Cost:** Such a client costs a socket buffer for each packet again, as in 0.4.0, and one copy and one `ioctl` for each run. With `net.core.wmem_max` below 130 KB, the last packets of a large run can share a buffer. The state file has 4 KB more.
- **Tests:** `SeesEachFrameOfARunThatAClientInAnotherNetworkNamespaceReads`, `SuccessorFinishesARunForAClientInAnotherNetworkNamespace`.
