# A change of a container's MAC address reordered its UDP

- **Found by:** an independent tester, a model.
- **Symptom:** 61 to 276 datagrams arrived after a later one, in 100 changes by the plugin `tuning`.
- **Cause:** Linux deleted the permanent neighbor entries, and later packets passed those that waited for ARP.
- **Fix:** The devices of `netns add` and CNI [resolve no neighbor](../devices-without-arp.md).
- **Cost:** They answer no ARP request. A packet for an unused address of the rack fails at the gateway, not in the host.
- **Test:** `test_change_of_the_mac_address_makes_no_packet_wait_for_the_tor`, `test_silent_host_gets_tcp_at_its_new_mac_address`.
