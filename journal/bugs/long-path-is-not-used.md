# A path of over 15 links was not used

- **Found by:** a model's reading of the brief's "any path".
- **Symptom:** One cut in a ring of 17 switches separated two racks, and their packets were given up.
- **Cause:** A record had four bits for its list of switches, and topologies may have shortest paths of 15 links.
- **Fix:** The list holds 31 switches, which is more than twice that, and a link's failure at most doubles a diameter. A plan still has at most 14, so that a stored packet needs no more room. While the rest of a path is longer, each switch chooses only the next hop.
- **Remains:** Several failures can leave only a longer path. The list is what excludes loops, and a path through 8,192 switches would need 16 KB of it in each packet, buffer and sample.
- **Cost:** 32 more bytes in each transit buffer and header sample. The wire format changed, but no record is longer.
- **Test:** `LateFailoverTest.OnlyPathOfSixteenHopsIsUsed` and `OnlyPathOfThirtyOneHopsIsUsed`. Open: `KnownIssueTest.OnlyPathOfThirtyTwoHopsIsUsed`.
