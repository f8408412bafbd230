# A `taps` device loses packets during its first ARP resolution (open)

- **Found by:** a model's reading of the TAP port.
- **Symptom:** Of a host's first 300 datagrams, sent while its ToR was paused, the first 208 vanished uncounted.
- **Cause:** Linux holds only `unres_qlen_bytes` for an unresolved gateway, for 3 s. Only `netns add` gives a device permanent neighbor entries.
- **Fix:** None. The port would have to maintain those entries on a device whose addresses and routes the user configures.
- **Test:** `test_first_datagrams_of_a_listed_tap_device_survive_a_tor_pause`, an expected failure.
