# Keepalives overloaded a slow removed link

- **Found by:** a model's independent test of links.
- **Symptom:** With P = 50 ms, a removed link of 20 kbit/s sent 56 kbit/s while the other path was silent. Delivery resumed 10 s after its repair instead of 0.5 s. With a `hold_timeout` of over 2,048 P, a link without an echo sent no burst at all: with P = 2 ms, 3 of 7 runs lost packets after a repair with 98% loss.
- **Cause:** A [burst](lossy-repair-stays-removed.md) has at least one datagram, which is a whole hello without a session, and on a one-way cut the neighbor answers it. The count for each period was rounded down to 0.
- **Fix:** A removed link sends no burst if one hello takes over a third of a period at its rate. On a faster link without an echo, a burst has at least one. 0 of 14 such runs lose packets.
- **Failed attempts:** With that minimum only on removed links, 7 of 18 runs lost packets: the end that heard the repair first ended its bursts.
- **Cost:** Such a link, under about 350 kbit/s with P = 10 ms, sends one hello in 4 P. If it heals with heavy loss, packets are more likely to be given up first.
- **Test:** In `LinkExpiryTest`, `KeepalivesDoNotOverloadASlowRemovedLink` and `RemovedLinkSendsKeepalivesWithAHoldTimeoutOfManyPeriods`.
- **Since:** A stream of [heartbeats](../heartbeat.md) replaces the bursts, within a fifth of any link's rate. The tests are `HeartbeatsDoNotOverloadASlowRemovedLink` and `RemovedLinkSendsASteadyStream`.
