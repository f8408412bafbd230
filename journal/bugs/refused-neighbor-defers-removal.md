# A refused neighbor kept its link for six timeouts

- **Found by:** a model's independent test of several machines.
- **Symptom:** A machine restarted with another key. Its racks were given up after 35 s, and traffic between healthy machines stopped for 26 s.
- **Cause:** Every datagram from the neighbor's address counted as a handshake in progress.
- **Fix:** Only accepted hellos, session datagrams, and those of another session while no mismatch is current count.
- **Cost:** None.
- **Test:** `LinkExpiryTest.RefusedNeighborIsRemovedLikeADeadOne`.
