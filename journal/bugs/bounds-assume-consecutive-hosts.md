# A job's bound used another host's link

- **Found by:** an independent tester, a model.
- **Symptom:** After a rack had gained a host, a job took 0.84 s against a `lower_bound_s` of 8.24.
- **Cause:** The host links were listed rack by rack, and indexed by host. `SkewedHosts` and `mixed` also assumed that a rack's or pod's hosts have consecutive indexes.
- **Fix:** All three look each host up.
- **Test:** `HostThatWasAddedToARackHasThatRacksLink`, `RpcsLeaveTheirRackIfTheFirstRackHasGainedTheLastHost`.
