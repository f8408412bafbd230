# A removed link that healed with loss stayed removed

- **Found by:** a model's independent test of the core.
- **Symptom:** One uplink of a rack had been removed. The other was cut, and the first healed 1 to 4.7 s later with 70 to 95% loss. Up to 187 packets were given up, although the rack had no path for less than `hold_timeout`.
- **Cause:** The rack's ToR had flooded the removal over its other uplink. Its withdrawal had to cross the lossy link, and until then the old grade counted as a cut. Besides, a removed link sent only one hello in 4 P, so neither end might hear of the repair in time.
- **Fix:** A rack is cut off only if it is also unreachable without the removals that only a far end reports. An isolated duplicate ToR's still count. A removed link sends [bursts of keepalives](lossy-link-is-removed.md) while the topology has other paths to its neighbor and all of them are silent. Route choice is unchanged.
- **Failed attempts:** The first change alone left the second cause: with P = 50 ms, 90% loss and a repair after 4.8 s, 3 of 6 runs lost packets.
- **Remains:** A link to a switch that is already cut off sends only its hellos, and packets are given up until one arrives. With P = 50 ms, packets sent after such a repair were lost in 6 of 192 runs at 90% loss, and in 6 of 12 at 98%, counting runs with and without the fix. 600 simulated seeds lose the same packets with and without it. Bursts would have to go to each dead neighbor without end, and [only move the limit](link-with-near-total-loss.md).
- **Attempts at the remainder:** Bursts on every removed link made the expected failure pass, but broke both tests that bound a removed link's traffic. Bursts only from a switch without a link that is up, added to [bursts during the handshake](late-lossy-repair-loses-packets.md), made it pass and broke no unit test. On real processes at 98% loss, 0 of 8 runs then lost packets, against 4 of 8. That change is not merged: an isolated switch sends bursts without end, and a switch that keeps another link up sends none.
- **Cost:** One more path search for each change of the topology while a rack is cut off. A switch with a removed link searches for detours up to once a period while the map changes. That link sends up to 2,048 small datagrams in each `hold_timeout` for which its neighbor's other paths are silent. Behind a very lossy link that is cut one way, packets are [given up late](lossy-one-way-link-defers-give-up.md).
- **Test:** In `LinkExpiryTest`, `FarEndsRemovalIsNoCutWhileTheNearEndHearsIt`, `ReturningLinkDoesNotDeferTheCutOffOfAnotherRack` and those that begin with `RemovedLink`. `PacketsSentAfterTheRepairOfAVeryLossyOnlyLinkArrive` is an expected failure. On real processes with P = 50 ms, 90% loss and a repair after 4 s, 13 of 18 runs lost packets before, and 0 of 12 after.
- **Final fix:** Every link without an echo sends a stream of [heartbeats](../heartbeat.md), removed or not. The expected failure passes, and the search for silent paths is gone. A removed link now costs 15 kB/s by default, for as long as it is in the topology file.
