# A very lossy link that is cut one way defers giving up

- **Found by:** a model's independent test of overload.
- **Symptom:** A link is cut toward a rack and loses 97% from it, and the rack's other path is then cut. With P = 10 ms, packets for the rack waited up to 17 s instead of 5 s before they were given up, in 2 of 6 runs. Nothing that has a path is lost.
- **Cause:** The near end takes a hello after a gap of over `hold_timeout` for a repair, and withdraws its removal until 8 more have stayed unanswered or the handshake has taken six timeouts. The far end's removal covered these intervals, until it [ceased to count as a cut](lossy-repair-stays-removed.md). In the test, 16 of 60 packets are late, and none if it counts.
- **Fix:** None. Until an answer arrives, the near end receives the same hellos as from a link that has healed with that loss in both directions, and the map has the same entries. Giving up sooner would lose the packets of such a link, which is worse than the delay.
- **Test:** `KnownIssueTest.PacketsBehindAVeryLossyOneWayLinkAreGivenUpInTime`.
- **Final fix:** The near end now hears a stream of [heartbeats](../heartbeat.md) without a gap, so none looks like a repair. They also say whether the far end hears the near one, which hellos could not. The test passes, in `LinkExpiryTest`.
