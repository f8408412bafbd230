# A rack behind a drained path counted as gone

- **Found by:** the project's own list of exceptions.
- **Symptom:** One uplink of a rack was drained, and the other failed. After `hold_timeout` its packets were given up, although its heartbeats still crossed the drained link.
- **Cause:** The search for evidence that a rack is gone left drained links and switches out, like the search for routes.
- **Fix:** That search passes a drained switch, and a drained link that its near end reports as working. The rack is then only silent, so its packets wait 12 times `hold_timeout`, a minute by default, in which `undrain` or a repair delivers them all. A far end's report does not suffice, because it outlasts that switch's death.
- **Not built:** using the drained link as a last resort. The manual promises that a drain stays, and the operator may be working on that link; see [the earlier decision](partitioned-machines-drain-all-paths.md).
- **Test:** `DrainedPathTest`.
- **Cost:** Such a rack's senders get their ICMP errors that much later.
