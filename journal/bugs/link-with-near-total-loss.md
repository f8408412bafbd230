# A link that loses over 99% is taken for a cut (open)

- **Found by:** a model's reading of the link's keepalives.
- **Symptom:** With 99.9% loss, a rack's only link is removed and the rack counts as cut off (simulated).
- **Cause:** All of about 1,500 [keepalives](lossy-link-is-removed.md) are then lost in one silence of five.
- **Fix:** None. More keepalives only move the limit: a cut must show within `hold_timeout`, and a loss of p takes all of n datagrams with probability p^n. For one false removal in 5 million, 99.9% needs 15,400 keepalives to each dead neighbor, and 99.99% ten times as many.
- **Test:** `KnownIssueTest.OnlyLinkThatLosesAlmostAllDatagramsIsNotRemoved`.
- **Since:** Heartbeats replace the keepalives at the same rate. [Their entry](../heartbeat.md#limits) has the argument.
