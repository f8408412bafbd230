# A namespace got the route to a prefix that it had lost while packets were on their way to it

- **Found by:** a model's reading of the journal.
- **Symptom:** After `--timeout` or `hold_timeout` the route was added anyway, so the namespace could send those packets back.
- **Cause:** The wait counted all packets in custody, so it had to end without success for any absent host.
- **Fix:** The ToRs name the hosts for which they hold packets of moved addresses. `apply` waits only for those, and rolls back at the timeout. It does not wait for a dead ToR, since a prefix must be able to leave one.
- **Test:** `test_namespace_gets_no_route_to_a_prefix_whose_packets_are_on_their_way`.
