# A `taps` device lost packets during its first ARP resolution

- **Found by:** a model's reading of the TAP port.
- **Symptom:** of a host's first 300 datagrams, sent while its ToR was paused, the first 208 vanished uncounted.
- **Cause:** Linux holds only `unres_qlen_bytes` for an unresolved gateway, for 3 s. Only `netns add` gave a device permanent neighbor entries, and Linux also deletes them with the device's last IPv4 address, which the port did not watch.
- **Fix:** an entry needs no address or route, so every port maintains them, also after an address change or a handover. `suvi down` deletes them from a device that outlasts the fabric. `unres_qlen_bytes` holds 4,096 frames, for a host that deletes the entries while its ToR is paused.
- **Cost:** one rtnetlink request for each host of the rack, at each start and each change of the device.
- **Test:** `tests/system/test_dynamic_arp.py`, `test_neighbor_entries_return_after_a_change_of_the_device` and `test_datagrams_wait_for_a_paused_tor_without_neighbor_entries`.
