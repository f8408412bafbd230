# Detours ignored the load beyond their first link

- **Found by:** a model's independent test of routing and balance.
- **Symptom:** After two cuts, one link of a detour stayed at 97 to 100% beside an equally long path at 40%. Beside lossy links that never ended.
- **Cause:** The sender drew each switch after the first by a hash, and probes carried loads only along the shortest paths.
- **Fix:** While the map has an impaired link, a switch also advertises the load of its detours, and tells the shortest hops that have no live path. Each switch on a source route replaces it by an equally long plan of its own, which its policy chooses. The plan is still a whole path, or the live DAG, and the visited list still prevents loops.
- **Failed attempts:** Keeping the sender's plan in a batch that had changed the map moved a hashed flow to another path now and then. Such a record now waits for the end of the batch.
- **Not built:** Flooding loads in the map would compete with the reports of failures for 0.3% of a link.
- **Cost:** A transit switch draws a path for each packet on a detour. A healthy fabric does nothing new.
- **Test:** `UnequalPathsTest.DetoursAreBalancedBeyondTheirFirstHop` and `DetoursThroughOtherRacksAreBalanced`.
