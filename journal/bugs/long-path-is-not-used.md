# A long path was not used

- **Found by:** a model's reading of the failover promise, "as long as any path exists".
- **Symptom:** One cut in a ring of 17 switches separated two racks, and their packets were given up. With room for 31 links, several failures could do the same.
- **Cause:** A record had four bits for its list of switches, and topologies may have shortest paths of 15 links.
- **Fix:** The list, which is what excludes loops, grows to any length that a topology allows. From 255 switches on, its length follows it. A record that outgrows the pool's buffers gets one from the heap, so no other record pays for it. A plan still has at most 14 switches, so that a stored packet needs no more room. While the rest of a path is longer, each switch chooses only the next hop. The verdicts and `drain` count a path of any length too.
- **Cost:** Two bytes for each hop, and work at each switch of a detour that is quadratic in its length. Path costs have 128 bits. The simulated swing takes at most 1.1% more instructions. A header sample keeps the first switch and the last 30; a longer loop shows as a copy that leaves a switch twice.
- **Test:** `LateFailoverTest.OnlyPathOfThirtyTwoHopsIsUsed`, `OnlyPathOf260HopsLosesNothing`, and `RoutedRecordTest.PlansKeepTheVisitedListAtEachLength`.
