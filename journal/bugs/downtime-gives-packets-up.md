# A ToR gave up its intact packets after a slow start

- **Found by:** an independent tester, a model.
- **Symptom:** with 2% of a core, a killed ToR needed 12 to 20 s to start, and then dropped all 4,800 packets in its custody file. A ToR that was dead for `hold_timeout`, or whose start waited for the RTNL lock, did the same.
- **Cause:** a recovery dropped everything if the last batch was older than `hold_timeout`. A start was discounted only with 10,000 packets or TAP ports.
- **Fix:** a ToR's own downtime drops nothing, and `RecoveryClock` is deleted. Other racks keep their packets for it while any process has its socket; see [the design](../expiry-permits-a-drop.md).
- **Cost:** packets of any age are delivered.
- **Test:** `RetentionTest.TorDeliversWhatItHeldHoweverLongItWasAway` and `test_tor_delivers_its_packets_after_a_long_downtime`.
