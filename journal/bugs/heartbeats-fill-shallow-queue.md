# A slow switch's heartbeats fill a shallow queue

- **Found by:** the campaign's variant `shallow-queues`, which polices each link between machines with a burst of 2 to 84 KB. Simulated, 24 of 2,000 seeds failed, all as a delay or a stop while switches ran only now and then. None lost or reordered a packet.
- **Cause:** A switch whose link is silent sends up to 128 missed heartbeats at once, 4.6 KB, and its records follow in the same instant. So the policer drops the probe and the data in every time slice, and the link stays silent. With bursts of 16, 21 of the 24 seeds pass; the other three are not traced.
- **Wrong guess:** that the repetitions of a lossy link were the burst. Sending those after the data changed none of three seeds, and was dropped.
- **Later attempts,** on the four of 400 seeds that fail: leaving every second run's burst to the next passed none. A burst of 16 while the stream is answered within a quarter of `hold_timeout` passed one, since these switches' gaps are that long. Bursts of 16 throughout pass all four.
- **Not fixed.** The 128 copies keep a session through a pause at 90% loss, so a smaller burst trades this stall for that. Sending the stream after the batch's records should serve both, but the heartbeats have their own thread.
- **Test:** `KnownIssueTest.HeartbeatsOfASlowSwitchLeaveRoomInAShallowQueue`.
