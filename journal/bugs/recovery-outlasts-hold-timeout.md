# The recovery of a large backlog outlasted `hold_timeout`

- **Found by:** models' independent tests of custody and of overload.
- **Symptom:** a ToR with 15 to 18 million small packets was killed, and started at once. It was silent for 6 to 9 s, so other racks gave up their packets for it. `suvi restart` timed out.
- **Cause:** a recovery precedes the first hello, and takes time for each packet. The buffers bounded the bytes of each port, but nothing bounded the ToR's packets.
- **Fix:** `AdmissionLedger` estimates 400 ns for each packet and 0.5 ns for each byte of its RAM, and stops accepting at half of `hold_timeout`. Each port has a reserve beyond that. On a busy machine, a ToR was unreachable for 1.1 to 1.6 s with 2.17 million small packets, and for 0.9 s with 977,000 of 1,500 bytes.
- **Failed attempts:** a quarter of `hold_timeout`, without hellos. It still lost packets on a [shared core](slow-recovery-is-silent.md), and paused 16 hosts that sent small packets to a dead rack at 41 Mbit/s each.
- **Cost:** with the default `hold_timeout`, a rack that sends over 4.6 Gbit/s, or 850,000 small packets a second, to failed destinations gets backpressure on those ports before the packets are given up. That stays open (`KnownIssueTest.SmallPacketsOfAWholeRackForADeadRackPauseNoPort`): any higher limit lengthens the recovery, so a crash on a shared core would lose packets that it keeps today. Only a recovery that runs beside forwarding would remove the limit.
- **Test:** `BacklogTest.TorAcceptsNoMoreThanItRecoversWithinHoldTimeout`.
