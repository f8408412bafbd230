# One lone fragment made a stream port spread all later datagrams

- **Found by:** an independent tester, a model, by reading the bound on a port's waits, before its release.
- **Symptom:** A host wrote a backlog of bulk fragments, and then control datagrams with 120 ms between their fragments. After one lone fragment, 98 to 124 bulk fragments came within each of them, for good. Without it there were 8, and in 0.5.0 there were 40. Linux discards such a datagram, and no counter of the fabric shows it.
- **Cause:** For 5 s after a timeout, the port did not wait for that connection's datagrams. It forgot each one that was overtaken, and took that for another incomplete datagram, which renewed the 5 s. The rest of a forgotten datagram could not be complete either.
- **Fix:** A datagram stays listed when the port stops waiting for it, and counts against its connection only if it is not continued for 500 ms. Each connection has a token bucket of two such timeouts, and gains one in 5 s. So a single lone fragment costs no later datagram.
- **Not built:** a timeout that grows with the time since the last one. It renews itself in the same way. With a bucket of one timeout, a lone fragment would still expose the datagrams of the next 5 s.
- **Tests:** `TwoConnectionsTest.DatagramsAreStillAwaitedAfterOneLoneFragment` and `DatagramsAreAwaitedAgainOnceTheLoneFragmentsHaveEnded`.
- **Cost:** A series of lone fragments begins with two waits instead of one, so `WaitsForIncompleteDatagramsDoNotFollowEachOther` expects 700 ms instead of 500.
- **Limit:** While a connection leaves more than one datagram in 5 s incomplete, the others pass its paused datagrams without a bound. The port cannot tell those from the incomplete ones, and waiting for each would stop the other connections. `TwoConnectionsKnownIssueTest` shows it.
