# Other programs' traffic failed `accounting`

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** A correct run exited with 1 if another program sent on a port that the run did not use.
- **Cause:** The hosts' totals cover the run's ports, and the ToRs' counters cover all ports.
- **Fix:** Each port counts its packets that were refused, accepted, confirmed, given up and delivered, in the same commits as the ToR's totals. The checker
  copies the counters between two commits, and subtracts the other ports. A run drains only its own ports. Undecided are only an unexplained loss that fits
  into the same rack's other losses and initial custody, and deliveries of other programs' packets to the run's own hosts.
- **Failed attempts:** Bounding each difference by the other ports' frames, which include ARP and ICMP. No such run could pass, and a real error within
  that bound became `not_exercised`. Packets held at the start also switched off the comparison of deliveries with arrivals; they now cover only their number.
- **Cost:** One more counter in each commit. A commit confirms the packets of only one port.
- **Test:** `OtherTrafficTest`, `PortCountsTest`, `HiddenViolationTest.PacketsHeldAtTheStartHideOnlyAsManyDeliveries`, `test_run_passes_while_another_program_keeps_sending`.
