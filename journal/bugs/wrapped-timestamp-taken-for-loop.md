# A retransmission after 71 minutes was taken for a loop

- **Found by:** `WrapTest`, once the hosts sent fewer pings during an outage.
- **Symptom:** After a pause of 2^32 us, `accounting` reported that a copy left a switch twice (simulated).
- **Cause:** The checker names a copy by its sequence and transmit timestamp, which wraps. Other samples had displaced the first one before.
- **Fix:** A name that recurs after half of that range stands for two copies. Their visited lists are still checked.
- **Cost:** Eight bytes for each remembered sample.
- **Test:** `WrapTest.PacketsSurviveAnOutageAsLongAsATimestampsRange`.
