# `suvi ping` consumed a reconnecting host's packets

- **Found by:** a model's independent tests of host ports and of the operator's commands.
- **Symptom:** 193 to 482 of 1,000 held packets never reached their host, and counted as `delivered`. Ping also displaced a client that had just connected, and two pings at once reported a healthy fabric as broken.
- **Cause:** Ping connected to each port without a client, as an ordinary client.
- **Fix:** Ping attaches to nothing. The ToRs exchange every echo. For a named host that must answer by itself, its ToR writes the ICMP request and turns the reply into the echo's answer. Requests to a ToR are split to fit its 4,096-byte limit.
- **Failed attempts:** The first fix passed a port that its ToR could not open. Such a port now fails a ping that names it, and `health`. Attaching only to ports that never had a client was rejected: packets also wait for a first client.
- **Cost:** The echo record is two bytes longer, a wire change. Echoes take the queues of acknowledgments, so a round trip excludes data queues and the sender's host link. Ping adds nothing to `accepted` or `delivered`.
- **Test:** `tests/system/test_ping.py`.
