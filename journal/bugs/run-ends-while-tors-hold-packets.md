# A run ended while the ToRs held its packets

- **Found by:** a model's review of the [loosened checks](../loosened-checks.md).
- **Symptom:** If the only path lost 98%, flows were incomplete, their dependents started early, and `order` and `accounting` failed. Nothing was dropped.
  A model's independent test found the same end with a starved ToR, whose stalls extend `hold_timeout`.
- **Cause:** The hosts took any silence of 2 `hold_timeout` for a dead destination, and the drain ended after 8.
- **Fix:** Silence does not count while a running ToR holds packets of the flow's ports and gives none up. That and the drain end after 64 silence timeouts
  without progress. For the drain, a ToR runs if it was seen running within 2 `hold_timeout`.
- **Failed attempts:** Waiting alone. The pings of each query interval arrived faster than such a path delivers, so the backlog grew; they now slow down while
  packets are held. With 16 timeouts, 1 of 12 simulated runs still failed: gaps reached 48 s at a `hold_timeout` of 1 s.
  Taking any port that is never empty for one that holds a packet. Staggered pings to the hosts of a stopped run overlapped, and kept the run alive for minutes. If a
  host sends only queries, pings and polls, fewer packets must now have left custody than were accepted a query interval, or two round trips, earlier.
- **Cost:** A ToR that neither delivers nor gives up a packet delays the failing verdict by 15 minutes or more at the default settings.
- **Test:** `LinkExpiryTest.RunWaitsUntilAStarvedTorHasGivenUpItsPackets`, `ImpairedLinkSeedTest.RunOutlastsTheGapsOfAVeryLossyOnlyPath`, `RemoteProgressTest.DependencyWaitsWhileTheTorsHoldItsPackets`,
  `FlowEndsIncompleteIfItsTorGivesUpOrHoldsPacketsForEver`, `CustodyReaderTest`.
- **Since 0.5.0:** [The ToR records what it holds](../custody-status.md), and the rules that inferred it are gone.
