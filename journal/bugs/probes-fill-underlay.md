# Probes that alone exceeded the underlay stopped delivery

- **Found by:** the simulator, as a known issue. All figures here are simulated.
- **Symptom:** With 75% of the datagrams that the probes need, and no fallback, a rack received 0 to 4 packets a second.
- **Cause:** Probes waited only while the queue seemed over 10 P. But a drain that fails takes a standing queue for the path, so the probes' own queue vanished from that measurement.
- **Fix:** A link whose round trip has stayed 5 P above its session's shortest for 128 periods probes every 2.5 P, until its rate limit ends. The fallback, if permitted, comes first. Acknowledgments then wait for those probes.
- **Test:** `UnderlayLimitsTest.SaturatedUnderlayCarriesDataBesideTheProbes`. It was an expected failure for one rack, and now takes the mean of six, since one rack's count varies from 36 to 276.
- **Open:** A single rack can still starve. In five of six seeds some rack missed the target, and in one, two racks received 5 and 6 packets in a second. `KnownIssueTest.SaturatedUnderlayCarriesEachRacksShareBesideTheProbes` requires the target of each rack.

| Option | Packets a second for a rack; the target is 83 |
|---|---|
| Space the probes for a time that doubles whenever the queue returns | 2 to 10 |
| Space them from the first long queue on, by 1.5, 2 and 2.5 P | 4; 41; 143. An underlay that data alone saturates then loses ten times the links |
| The fix, with acknowledgments in datagrams of their own | About 85 |
| **The fix**, over 12 seeds | 87 to 148 |

- **Not confirmed on real processes:** An independent tester, a model, got no delivery behind a `tbf` of 60 or 150 kbit/s, with or without the fix, and did not check that the spacing began.
- **Cost:** In that state a link is still down for moments, 8 to 51 times a second at P = 1 ms, and routing news waits up to 2.5 P on each such link.
