# One lone fragment made a stream port spread all later datagrams

- **Found by:** an independent tester, a model, by reading the bound on a port's waits, before its release.
- **Symptom:** A host wrote a backlog of bulk fragments, and then control datagrams with 120 ms between their fragments. After one lone fragment, 98 to 124 bulk fragments came within each of them, for good. Without it there were 8, and in 0.5.0 there were 40. Linux discards such a datagram, and no counter of the fabric shows it.
- **Cause:** For 5 s after a timeout, the port did not wait for that connection's datagrams. It forgot each one that was overtaken, and took that for another incomplete datagram, which renewed the 5 s. The rest of a forgotten datagram could not be complete either.
- **Fix:** A datagram stays listed when the port stops waiting for it, and counts against its connection only if it is not continued for 500 ms. Each connection has a token bucket of two such timeouts, and gains one in 5 s. So a single lone fragment costs no later datagram.
- **Not built:** a timeout that grows with the time since the last one. It renews itself in the same way. With a bucket of one timeout, a lone fragment would still expose the datagrams of the next 5 s.
- **Tests:** `TwoConnectionsTest.DatagramsAreStillAwaitedAfterOneLoneFragment` and `DatagramsAreAwaitedAgainOnceTheLoneFragmentsHaveEnded`.
- **Cost:** A series of lone fragments begins with two waits instead of one, so `WaitsForIncompleteDatagramsDoNotFollowEachOther` expects 700 ms instead of 500.

## Many lone fragments
- **Symptom:** While a connection left more than one datagram in 5 s incomplete, the others passed its paused datagrams without a bound: 98 fragments within each, with a lone fragment every 0.4 s.
- **Wrong guess:** that the port must choose between that and stopping the other connections, since it cannot tell a pause from a lone fragment. It need not take the first fragment at all.
- **Fix:** A connection without budget begins a datagram only once its socket has all of it, or another frame behind it, or after 500 ms. The others then wait for nothing. In the same run, no fragment came within any datagram.
- **Not built:** the same for every connection. It would also cover pauses of up to a second, but would copy the socket's input for each datagram, and delay a first lone fragment.
- **Test:** `PausedDatagramStaysTogetherAmidLoneFragments`, `DeferredFragmentDelaysNoLaterFrameOfItsConnection`.
- **Cost:** On such a connection, a lone fragment that nothing follows waits 500 ms, and each datagram costs a peek.
- **Limit:** If that connection also writes other frames within a paused datagram, it is still passed without a bound. Deferring those frames would delay its whole packets by 500 ms for each lone fragment.
