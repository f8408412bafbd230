# `suvi ping` to a host of a run failed `accounting`

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** "The ToRs delivered 716 packets, but 738 arrived at hosts".
- **Cause:** The ToR writes those echo requests itself and counts no delivery, but they have another host's address, so they counted as foreign arrivals.
- **Fix:** A traffic host recognizes their signature, and treats them as it does the gateway's ICMP errors.
- **Cost:** None.
- **Test:** `HostFrames.OnlyEchoRequestsOfSuviPingAreFromTheGateway`, `test_accounting_passes_beside_a_ping_of_a_host_of_the_run`.
