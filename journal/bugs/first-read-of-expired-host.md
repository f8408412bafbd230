# Packets were dropped after an expired host had begun to read

- **Found by:** the simulated campaign, in its `stale-state` variant.
- **Symptom:** a host read nothing for `hold_timeout`, and then read slowly. A packet that was sent after its first read was dropped as `hold_timeout`.
- **Cause:** a read that frees too little space for a whole frame shows only at the ToR's next query of the socket, up to 50 ms later. Reports in between still counted against every earlier packet. The simulator made no such query at all.
- **Fix:** for a connected host, the cutoff precedes the evidence by the interval of those queries. A simulated ToR notices reads at a blocked port.
- **Cost:** packets for a host that does not read are held for up to 50 ms longer.
- **Test:** `ReadProgressTest.ExpiredHostGetsPacketsSentBeforeItsFirstReadIsNoticed`.
