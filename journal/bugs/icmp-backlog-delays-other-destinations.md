# ICMP for a congested host delayed all ICMP of its sender

- **Found by:** an independent tester, a model.
- **Symptom:** beside a raw socket that filled a link of 1 Mbit/s, ICMP for an idle rack waited 2.3 s.
- **Cause:** all ICMP of the default class had one device queue.
- **Fix:** ICMP chooses by destination too. It prefers its own queue, and takes a shared one that is shorter.
- **Test:** `IcmpForAnotherDestinationTakesAnotherQueue`.
