# A masqueraded flow lost packets in a short pause of its ToR

- **Found by:** an independent tester, a model, in [the fix for translated floods](translated-flood-fills-pausable-queue.md), before its release.
- **Symptom:** a container behind NAT, at 4,500 small datagrams a second, lost about 5,000 of 20,000 in a pause or kill of 2 s. 0.5.0 lost none.
- **Cause:** its packets had moved to the unpaused queue, whose FIFO had 4,096 frames instead of 65,536.
- **Fix:** that FIFO has 65,536 too, and after an outage the ToR reads it only as space becomes free. A flood must still be read at once, so that lasts only while the backlog shrinks at a rate that ends it within 8 s.
- **Wrong guess:** that the FIFO would suffice. With 1,400 bytes, 3,196 of 20,000 were still lost, because the ToR read faster than the link sent.
- **Test:** `test_routed_packets_outlast_a_pause_of_their_tor`, `test_routed_backlog_for_a_slow_destination_stops_no_other_after_a_pause`.
- **Cost:** after an outage, other routed packets and ARP wait behind that backlog: for up to 8.5 s while it drains, and 0.5 s if it does not.
- **Limit:** a backlog from other addresses that drains more slowly, or meets a second outage, loses what exceeds 4,096 frames, as in 0.5.0. One from behind NAT [keeps 65,536](masqueraded-burst-overflows.md).
