# `apply` changed namespaces before their ToRs

- **Found by:** a model's independent test of host ports, and another of clients and connectors.
- **Symptom:** raising `host_link_rate` lost 4,000 of 23,000 datagrams. Moving a prefix between two gateway hosts lost 170 of 3,000.
- **Cause:** the shaper sent at the new rate into the old link. The prefix's old owner routed it back into the fabric while ToRs still delivered it there.
- **Fix:** the shaper has the lower of the two rates, and the old owner no such route, until the local ToRs have changed and resolved their earlier packets. Other machines' ToRs are not waited for, so the old owner's machine should apply last.
- **Cost:** such an `apply` takes up to `hold_timeout` longer.
- **Test:** `test_higher_rate_and_route_of_a_lost_prefix_follow_the_tor`.
