# Packets from an address in `sources` were given up without an ICMP error

- **Found by:** an independent tester, a model.
- **Symptom:** 150 such packets were dropped as `hold_timeout`, and their sender got no error.
- **Cause:** the error went only to a port that owns the source address, to keep it from a port that had inherited the packet.
- **Fix:** it goes to a port that may send from that address, by the same test that admits a packet.
- **Test:** `test_permitted_source_gets_an_error_for_an_absent_host`.
