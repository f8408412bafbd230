# A transit sender gets many times a local host's rate

- **Found by:** a model's independent test of routing.
- **Symptom:** 60 hosts of a ToR and one transit sender share a 10 Mbit/s uplink. The transit sender gets 14 times the rate of a local host, and 29 times with 120 hosts. Nothing is lost.
- **Cause:** The local hosts [could queue only 6 `queue_target`](transit-starves-own-hosts.md) beyond the transit data. The rest of their wait is in the ingress buffer, which no transit sender sees. At that delay, the window law still allows it a fifth of the link.
- **Fix:** A ToR's link [queues fairly](../link-scheduler.md) among the transit channels and its own, so neither needs the other's delay.
- **Failed attempts:** A limit of 10 `queue_target`. The ratios fell to 1.0 and 2.3, but all transit traffic paid. The median wait of a small flow rose from 69 to 88 ms, and from 95 to 125 ms. That of a flow of 1.2 Mbit/s, which then exceeds its share, rose from 0.06 to 3.5 s beside 40 hosts, and from 0.09 to 5.2 s beside 120. Each figure is from one run on real processes. Other traffic's delay ranks above balance.
- **Test:** `TransitTorTest.TransitSenderBesideManyLocalHostsGetsAnEqualShare`.
