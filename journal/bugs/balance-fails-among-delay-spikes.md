# `balance` fails among delay spikes that cause a probe fallback (open)

- **Found by:** simulated runs with probes of 1 ms on late links.
- **Symptom:** With the delays of a saturated network and a fallback to 24 ms, `balance` fails in about a third of the seeds.
- **Cause:** Only partly known. The violations come while the fallback begins, or behind stalls as long as the verdict's window, during which a switch has no fresh loads.
- **Fix:** Open. During a fallback no hop counts as slow, which removed most violations; see [the figures](../balance-failures.md#after-a-fallback).
- **Failed attempts:** Against 6 failing seeds of 20, `share_gain=0.01` left 2, splitting every flow 8, and pieces of one packet 6. Using degraded and overdue hops as well changed nothing.
- **Cost:** A link with a real delay gets its full share during a fallback.
- **Test:** `KnownIssueTest.BalanceHoldsAmongDelaySpikesThatCauseAProbeFallback`.
