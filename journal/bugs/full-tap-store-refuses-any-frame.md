# A full TAP store refused whichever frame came next

- **Found by:** two independent testers, models.
- **Symptom:** beside a forwarded flood of small frames and one blocked socket, a control flow to an idle rack lost up to 261 of 3,000 datagrams. With 1 MB of free space and an MSS far below the MTU, TCP with ECN lost 15% of its packets.
- **Cause:** the store had slots for the unpaused queue alone, so it was full before that queue had reached the capacity at which the largest flow pays. And the space for a read was estimated from full-size segments.
- **Fix:** the other queues have as many slots again. If the file cannot grow, the unpaused queue drops from its largest flows, and leaves half of the slots to the others. The frames of any other read are never refused: the input file keeps the read itself, and the port goes on cutting it as slots become free.
- **Not chosen:** a reservation for the smallest MSS is 12 MB with jumbo slots. The read cannot wait where it is, because all ports of a ToR share that buffer.
- **Test:** `FloodOfSmallFramesBesideAPausedQueueDisplacesNoOtherFlow`, `ReadWithMoreFramesThanSlotsOutlastsOtherReadsAndTheProcess`.
- **Cost:** 64 KB of a port's smallest input file hold no slots. While a read is kept, the port reads nothing else.
