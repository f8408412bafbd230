# A run that exceeded the underlay's queue was resent for ever

- **Found by:** an independent tester, a model, with `tbf limit 24000` between two machines and 10 Gbit/s links.
- **Symptom:** After small bursts, the first burst of 50 packets never arrived. The ToR resent 20,000 packets a second, the host blocked, and `health` passed.
- **Cause:** `RunLimit` grew with delivered packets of any size. An accepted run was never divided, and each copy left in one burst, of which the queue dropped the same last datagrams.
- **Fix:** A run is sent whole at most once, and then [in parts](../run-parts.md), which the egress ToR keeps and reports. So is a queued run that no longer suits its path.
- **Test:** `RunPartsTest.RunsPassQueueThatIsSmallerThanOne`, and the suite's other tests. In the tester's setup all 26,000 packets arrive, with 1,018 resent; single packets had 780.
- **Cost:** Wire version 6, and the CPU time of single packets for retransmitted runs.
