# Other programs' traffic failed `accounting`

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** A correct run exited with 1 if another program sent on a port that the run did not use.
- **Cause:** The hosts' totals cover the run's ports, and the ToRs' counters cover all ports.
- **Fix:** The evidence has each rack's frames on the other ports. A difference that those can explain makes the verdict `not_exercised`, and any
  other still fails it.
- **Failed attempts:** Subtracting those frames, so that the run can pass. A port's counters include ARP and ICMP, and a ToR counts acceptances,
  confirmations and losses only for all ports together. For the same reason, `order` undercounts the frames that a crashed ToR never read if other
  programs send in its rack.
- **Cost:** None.
- **Test:** `OtherTrafficTest`, `test_traffic_of_other_programs_leaves_accounting_undecided`; `KnownIssueTest.AccountingPassesBesideOtherTraffic`
  shows the rest.
