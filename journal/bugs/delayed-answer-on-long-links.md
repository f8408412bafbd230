# On long links, a delayed answer still released packets to a dead rack

- **Found by:** the simulated campaign, in its `stale-state` variant.
- **Symptom:** links had a delay of 0.7 P, and a report waited in paused aggregation switches while its sender died. Packets that were sent 60 P after the death were lost as `egress_restart`; the limit is 50 P.
- **Cause:** an answer covered twice its round trip, limited to four times the estimate. With an estimate of 7 P that is over 60 P.
- **Fix:** an answer covers at most 45 P from the record that it echoes, unless the usual round trip is over 20 P.
- **Failed attempts:** the same limit on every path. Behind a switch that ran once in 100 P, new packets then left only as reports arrived, and took its only transit slot before each retry.
- **Cost:** after an unusually late answer, more packets wait for the next. Trusted routes are unaffected.
- **Test:** `DelayedAnswerTest.LongRoundTripReleasesNoPacketSentOver50PeriodsAfterTheDeath`.
