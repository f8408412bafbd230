# A short loss of the carrier outlasted `hold_timeout`

- **Found by:** a model's independent test of several machines.
- **Symptom:** After 4.3 s without a carrier, the links returned at 5.12 s, and 1,963 packets were given up.
- **Cause:** Linux evicts its ARP entries with the carrier, and then asks only once a second.
- **Fix:** A link between machines off loopback is removed 1.1 s later. The real driver sets that margin, since the simulator has no ARP. It assumes the default `retrans_time_ms`.
- **Cost:** Packets for a machine that stays unreachable are given up 1.1 s later. With a `hold_timeout` under about 1 s, they can fill the hold buffer and pause their host until then.
- **Test:** `test_short_outage_that_evicts_arp_entries_ends_no_session` and `LinkExpiryTest.OnlyALinkBetweenMachinesWaitsForAnArpRetry`.
