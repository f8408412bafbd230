# The tests of carrier losses depended on the speed of their commands

- **Found by:** a full CI run with sanitizers, on a loaded machine.
- **Symptom:** `test_carrier_losses_beside_another_sender_end_no_session` counted four session resets, one for each link between its machines.
- **Cause:** Most likely the test; that run kept no times. Its sessions ended after about 1.35 s of silence, and an outage lasted 0.25 s plus the time of three processes. Under load one `ip link set` took up to 0.51 s. A request that is lost while Linux enables the bridge port adds to the silence too.
- **Wrong guess:** That the new link expiry or heartbeat budget had lowered the bound. Outages of 0.96 and 1.16 s ended no session, nor did those of 1.0 to 1.37 s in 0.5.0. One of 1.6 s ended four in both versions (two runs each). The unchanged test passed 12 of 12 times each with 0.5.0, the release build and the sanitizer build.
- **Fix:** The three tests wait for states. The kernel's ARP retry interval is an hour, so only [the switch's own repair](carrier-losses-merge.md) can restore the links, and packets must cross after each of the six outages. Formerly one failed repair could pass. The switches are paused while the carrier returns, so no request meets a disabled bridge port.
- **Cost:** No test exercises `kCarrierSettleTime` now. `hold_timeout` is 600 s in these tests, so the margin of a session's timeout is left to `test_short_outage_that_evicts_arp_entries_ends_no_session`.
- **Test:** The variant without `CAP_NET_ADMIN`, which cannot delete the entry, still fails as expected.
