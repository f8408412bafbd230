# Two machines that drain the last two paths at once stop the traffic

- **Found by:** a model's test of the manual on several machines.
- **Symptom:** both commands pass their first check, both drains take effect, and both are refused. Nothing crosses meanwhile.
- **Cause:** the second check came only after the traffic had left, and then waited over a second for the other path, with its own drain in effect.
- **Fix:** a drain is in effect only while the other paths exist. Until the traffic has left, the command checks every 3 P, and suspends its leases as soon as a path is missing. If the path returns, it resumes them after a random backoff, and repeats the check as after an expired lease. So one of the two succeeds.
  This also covers `apply`, `restart`, and another path that fails during a drain.
- **Rejected designs:** announcing the intent first would stop no packet, but needs a new grade on the wire, and doubles the duration of every drain. Refusing at the first missing path would fail a drain at each stall of the machine.
- **Cost:** a refusal during a drain comes up to 10 P later, and the check runs three times more often.
- **Test:** `test_one_of_two_simultaneous_withdrawals_of_the_last_paths_succeeds`.

Two machines on loopback, P = 50 ms, six pairs of commands each:

| | Collisions | Longest delivery gap in each, P | Pairs with one success |
|---|---|---|---|
| Before | 4 | 35.5, 35.6, 35.2, 35.1 | 2 |
| After | 3 | 3.3, 3.2, 3.0 | 6 |
