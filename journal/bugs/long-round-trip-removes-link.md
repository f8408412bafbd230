# Two restarts removed a link with a long round trip

- **Found by:** the simulated campaign, `slow-checks` seed 6200001724.
- **Symptom:** Packets were given up although the link carried datagrams both ways. On real processes, with a delay of 700 ms, a `hold_timeout` of 1.5 s and two restarts 1.2 s apart, 548 of 1,121 were lost.
- **Cause:** Hellos [counted as silence](one-way-cut-defers-removal.md) after 8 periods without an answer, which cannot come before a round trip. The second restart began the handshake again.
- **Fix:** They also count in as many more periods as two of the link's last round trips have. `round_trip_s` keeps that value while the link has no echo, also across a restart. Three runs of the same case lose nothing.
- **Cost:** A link that is cut one way after a restart is removed later: by two round trips, or by eight once the hellos back off.
- **Test:** `SlowNeighborTest.RestartsOnALinkWithALongRoundTripDoNotRemoveIt`.
