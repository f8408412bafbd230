# A ToR's loss of state can hide another loss

- **Found by:** a model's reading of the checker's journal.
- **Symptom:** `unconfirmed` includes packets that arrived, so a real loss at the time of a wipe can fit into the count.
- **Cause:** No counter names a packet. One ToR's loss of state also switched off the comparison of deliveries with arrivals for every rack.
- **Fix:** That comparison is now made for each other rack. Still open: a packet of the wiped rack that is confirmed but never written looks the same
  as one that the wipe lost. Telling them apart needs a record of each confirmation that survives the wipe. Counts per pair of racks do not
  suffice: one packet that arrived unconfirmed and one that was confirmed unwritten give the counts of one lost, unconfirmed packet. The loss is hidden
  only if no later packet of its flow, and no answer to a query, came before the wipe.
- **Second attempt:** A bound in time. A ToR counts a delivery before it acknowledges it, so `confirmed` ≤ `delivered` holds at every instant, and each poll
  now checks that. It finds the packet if a poll falls between its confirmation and the wipe while no other confirmation is in flight. Steady traffic
  always has some in flight, and the clocks of several machines cannot order the two reads, so those cases stay open.
- **Third attempt:** A ToR counts its confirmations in 1,024 buckets by UDP source port, in `SWITCH.state`, and the hosts count their arrivals likewise. A
  lost packet is now hidden only if an unconfirmed arrival shares its bucket. Flows with consecutive indexes do not. An exact record would take a counter for
  each flow, and calling every such wipe undecided would leave no run with a wipe that passes.
- **Fourth attempt:** Each sender's machine counts, by bucket, the flows that were open at the death of a ToR of theirs that lost its state. Two in one
  bucket, of which one is incomplete, make `accounting` `not_exercised`. It cannot fail, because a correct run has the same counts. Within one flow, or beside a
  notice, the verdict still passes: every wipe that loses a packet has that doubt. Other machines do not count a manual wipe.
- **Cost:** Of nine simulated workloads with a wiped ToR on `small`, `all-to-all` and `uniform --open-flows 20000` no longer pass. Two counters of each port are read in each poll. Each confirmation reads the packet's header and adds to one counter; 8 KB for each switch.
- **Fifth attempt:** Each confirmation adds a 32-bit hash of the packet's ports and IP identification to the upper half of the same counter, and the hosts do likewise. Equal counts with different digests prove a confirmed loss, and equal
  digests clear a shared bucket. A wipe leaves the packets just before a flow's gap unconfirmed, so a surplus of N arrivals must have the digest of those N. Anything else is `not_exercised`.
- **Result:** In 18 simulated wipes of nine workloads on `small`, the 14 that passed before still pass. `all-to-all` and `uniform --open-flows 20000` stay undecided, in 2 to 21 buckets instead of 10 to 73.
- **Rejected:** An invertible Bloom table of the confirmations would decode any small difference, but takes three cache lines for each packet, and a window of unconfirmed arrivals overflows it. Reading the custody file before the wipe does
  not cover a ToR that loses its state by itself.
- **Limit:** Notices share one bucket and have no sequence, so the checker cannot tell which of them should be unconfirmed. A confirmed and lost notice is found unless at least two others arrived unconfirmed. Such a run still keeps the stated
  exception, which bounds a wipe's losses by count. Calling it undecided would leave almost no storage run with a wipe that passes.
- **Test:** `HiddenViolationTest.WipeHides*`, `PortCountsTest`.
