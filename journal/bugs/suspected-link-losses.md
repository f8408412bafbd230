# Suspected losses on links between switches (one stall open)

- **Found by:** a model's reading of the code and of this journal.

| Suspicion | Tried | Result |
|---|---|---|
| `medium` on one core loses packets under transit faults | `transit_faults` with 10 ms probes and 2 ms batches, seeds 1363 to 1368 | 204,800 packets, none missing; the longest gap was 6.5 s. Six runs do not exclude a rare loss |
| `size_limits` on `medium` stalls behind a starved relay | Runs on three cores, with and without a size limit | Two faults of size discovery are [fixed](lost-datagram-size-stays-in-use.md). **Open:** the scenario still fails, because the relay cannot carry the small datagrams |
| A ToR that dies in its handshake is given up only after 6 times `hold_timeout` | 12 kills, 0 to 220 ms after a start, on links of 20 to 75 ms, half of them cut one way | Given up after 1.14 to 1.26 s, with a `hold_timeout` of 1 s |
| Size discovery ends a session at 90% loss | 100 s of 1,400-byte packets between two addresses, with 5 ms probes | No reset, change of size or loss. A reply covers all probes since the last query that arrived, so it reports a loss with a probability below 1/2 at any loss rate, and 24 in a row below 2^-24 |
| The last-path check passes beside a dead remote switch | | Fixed before: `test_path_that_ends_on_another_machine_is_no_path` |
| All hellos after a restart are lost | | [Fixed before](lossy-link-is-removed.md) |
| A restart behind a one-way cut defers the removal | | [Fixed before](one-way-cut-defers-removal.md) |
| A socket overflow during a pause counts as silence | | Fixed before: `LinkExpiryTest.OwnStallWithASocketOverflowIsNotSilence` |
| Packets are lost just after a heal at 30% loss | | [Fixed before](quick-drop-precedes-handshake.md) |
| Replayed hellos are not counted | Read | One cannot be told from a delayed hello. It starts no session, and causes at most three replies in a period. [Refused hellos](refused-hellos-displace-events.md) did harm |
| One memory snapshot, restored twice, repeats the cipher's nonces | Read | True, and [now harmless](snapshot-repeats-nonces.md) |
| The deferrable flag is not authenticated | Read | It only selects a socket, and so can delay a datagram until the next batch. Whoever can change it can also drop the datagram |
