# Short carrier losses counted as one long outage

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A carrier was down for 3.3 s, up for 0.5 s and down for 3 s, and 2,676 packets were given up. Six losses of 0.2 s, 0.2 s apart, end every session at a `hold_timeout` of 300 ms.
- **Cause:** Each loss evicts the machine's ARP entries, and its first request is lost. Linux sends none when the carrier returns, and the next loss restarts the retry timer of 1 s. So no datagram leaves in between. The other machine keeps its entry and asks nothing. With `arp_evict_nocarrier=0` the same test passes.
- **Fix:** A switch checks `IFF_RUNNING` of the route's interface before each send to another machine, and sends nothing without it. No unresolved entry then exists, so the first datagram after the outage causes a request at once. The kernel's `linkwatch_do_dev` changes that flag before it announces the event that evicts the entries.
- **Result:** With two outages of 3.3 s, 0.5 s apart, 2,799 of 4,000 packets were given up before, and none in two runs after.
- **Failed attempt:** Trusting the route lookup alone. A model's independent test showed that this silenced a machine for 6.1 s beside a working interface, with `fib_multipath_use_neigh`, a firewall mark or a dormant interface. So nothing is withheld if any interface but loopback has a carrier (`test_dormant_interface_keeps_carrying_links`).
- **Remains:** A machine with such an interface, even an unrelated one, gains nothing. Another program's packet to the same next hop creates that entry, and so does a switch that starts during the outage. Only a privileged process can delete it.
- **Cost:** One `ioctl` for each send off loopback, a route lookup for each link and second, and 5 ms after each outage.
- **Rejected designs:** Deleting or pinning the entry, and that sysctl, need `CAP_NET_ADMIN`, which a fabric without TAP ports lacks. A longer margin before a removal is exceeded by one more loss. A netlink notification comes after the eviction, too late for a busy switch.
- **Test:** `test_repeated_short_carrier_losses_end_no_session`. Its first version failed even with `arp_evict_nocarrier=0`: both ends of its veth pair had one index, so Linux enabled the bridge port up to 1 s late. With distinct indexes, it passes with that sysctl or the fix, and fails without both. Also `test_links_follow_their_route_off_an_interface_without_a_carrier`, and the expected failure `test_carrier_losses_beside_another_sender_end_no_session`.
- **Final fix:** When the carrier returns, a switch with `CAP_NET_ADMIN` deletes its next hop's entry if that is unresolved, so the next datagram causes a request. The expected failure passes. [Without that capability](../heartbeat.md#limits) the remainder stays.
