# A ToR's loss of state can hide another loss

- **Found by:** a model's reading of the checker's journal.
- **Symptom:** `unconfirmed` includes packets that arrived, so a real loss at the time of a wipe can fit into the count.
- **Cause:** No counter names a packet. One ToR's loss of state also switched off the comparison of deliveries with arrivals for every rack.
- **Fix:** That comparison is now made for each other rack. Still open: a packet of the wiped rack that is confirmed but never written looks the same
  as one that the wipe lost. Telling them apart needs a record of each confirmation that survives the wipe. Counts per pair of racks do not
  suffice: one packet that arrived unconfirmed and one that was confirmed unwritten give the counts of one lost, unconfirmed packet. The loss is hidden
  only if no later packet of its flow, and no answer to a query, came before the wipe.
- **Cost:** None.
- **Test:** `HiddenViolationTest`; `KnownIssueTest.WipeHidesNoLossOfAConfirmedPacket` shows the rest.
