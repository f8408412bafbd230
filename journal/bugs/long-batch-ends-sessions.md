# A starved switch was taken for dead

- **Found by:** a model's independent test of overload.
- **Symptom:** A ToR that ran every 0.6 s sent no datagram for 9 s. Its neighbors ended their sessions, and 200,000 of 250,000 packets were given up.
- **Cause:** Probes leave at the end of a batch, and a batch first drains the sockets, whose backlog grows with the previous batch. A switch also counted its own stalls as its neighbors' silence, although a full socket may have dropped their datagrams.
- **Fix:** After each receive call, send, host read and host write, the driver sends every neighbor a keepalive if no batch has ended for 3 periods. A stall in which a socket overflowed does not count as silence, and after any other the switch listens for 10 periods before it removes a link. The drain stays whole, because unread probes would look like a failure.
- **Failed attempts:** Discounting every stall let one throttled switch defer the giving up of a dead rack from 5 s to 20 s, which a model's independent test found.
- **Cost:** A clock reading for each send, host read and host write.
- **Test:** `tests/system/test_starved_switch.py` and the first three tests of `LinkExpiryTest`.
- **Since:** [Heartbeats](../heartbeat.md) replace the keepalives. The same clock readings now show that the batch makes progress.
