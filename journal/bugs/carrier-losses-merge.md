# Short carrier losses count as one long outage (open)

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A carrier was down for 3.3 s, up for 0.5 s and down for 3 s, and 2,676 packets were given up. Six losses of 0.2 s, 0.2 s apart, end every session at a `hold_timeout` of 300 ms.
- **Cause:** Each loss evicts the machine's ARP entries, and its first request is lost. Linux sends none when the carrier returns, and the next loss restarts the retry timer of 1 s. So no datagram leaves in between. The other machine keeps its entry and asks nothing. With `arp_evict_nocarrier=0` the same test passes.
- **Fix:** None. To the other machines, the silence is that of a cut.
- **Rejected designs:** None was built. Deleting or pinning the entry, and that sysctl, need `CAP_NET_ADMIN`, which a fabric without TAP ports lacks. A longer margin before a removal is exceeded by one more loss. Watching the local carrier would save only that machine's own packets.
- **Test:** `test_repeated_short_carrier_losses_end_no_session`, an expected failure.
