# IPv6 hosts

## Problem

A ToR counted IPv6 as `unsupported_type`. A `uint32_t` named both hosts and machines, and two dozen files read IPv4's header at fixed offsets.
Channels are keyed by host locations, so the wire, custody and transport formats needed no change, and their promises carry over. The work is at the edges: addresses, the gateway, and TAP ports.

## Addresses: a /64 for each port

| Option | Result |
|---|---|
| A /64 for each rack, with DHCPv6 (the first design) | Not built. A Debian guest with `iface eth0 inet dhcp` runs no DHCPv6 client, and would get no address |
| A /64 for each rack, with SLAAC | Not built. An address would name no port, so every ToR would need learned state that outlives a crash |
| **A /64 for each port, with SLAAC** (RFC 8273) | The owner of an address is a subtraction and a shift. Privacy addresses and containers need nothing further |

The cost is address space: a /48 holds 65,536 ports, and a /64 is refused with the length that would fit. A rack has a /56 if that fits, so that an address shows its rack and port.

A guest does not have the port's default address, `::2`. Three things follow.

- **Names.** `/etc/hosts` first gave each name both addresses. `ping host-0` then preferred IPv6, and never reached the guest. The IPv6 address now has the name `host-0.ipv6`, so `network6` changes nothing for a program that uses names.
- **Solicitation.** A ToR that has lost the MAC address does not know what to solicit for. It takes the destination of the first waiting packet, and later the address that it last heard from.
- **Bridges.** Any station can give itself an address of the prefix, and a port has one MAC address. If each could confirm it, a second station would take the first's IPv4 packets too.
  So only the default addresses take a port at once. Another takes it when the first station leaves a request unanswered, as in [DHCP](dhcp.md). Advertisements go to that station's MAC address, and to all nodes only while none is known.

Advertisements also recur every 600 s, since a host does not solicit again when its router's lifetime ends. They are not randomized as RFC 4861 asks, because a link has one router.

## One type for both families

`IpAddress` has 128 bits, and holds IPv4 in its mapped form. Prefixes, source permits, class rules and flow keys therefore exist once. The parser refuses an IPv6 packet with a mapped address, which would otherwise pass for an IPv4 host's.
`MachineAddress` is only an alias: the conversion that matters, from a host's address to a machine's, no longer compiles anyway.

Simulated instructions for each delivered IPv4 packet, from `bench/instruction_count.py`. Other changes landed between the runs, so the rows sum only the functions that this work touched.

| Step | Packet path | Checker |
|---|---|---|
| Both families | About +170 | About +200, with another change that enlarged the counters |
| Addresses read once; IPv6's flow hash not inlined | −20 | |
| Counters copied without zeroing them first | | About −840 |
| A checksum loop for the header alone | −61 | |
| Ping replies and senders tested in a better order | −28 | |

About 60 of 31,600 remain on the packet path. The whole count went from 31,646 to 30,629.

The wider flow key also made each state file 64 KiB larger, through the 2,048 header samples, and a test under a file size limit of 1 MiB failed. Only an ingress ToR's sample has a flow, and its list of switches has one entry, so the flow now lies in that list's tail.

## Flows

| Question | Chosen | Why |
|---|---|---|
| The flow label | No part of the flow | Linux changes it after a TCP timeout, which would break the flow's order |
| Extension headers | Up to six are skipped, to find the ports; more are `malformed` | A socket can change its options between packets, and the work for a packet must be bounded |
| A fragment's protocol | The Fragment header's Next Header | Later fragments show no more. Linux puts Destination Options behind that header only after a Routing header (`ip6_find_1stfragopt`). A TAP port then takes the fragments for another flow than the whole packets |
| Neighbor discovery | Treated as ARP: control class, never paused | The ToR waits only 200 ms for an answer |

**A wrong guess.** The egress groups a flow's TCP frames, to join them. I let it group any packet with an extension header, as possible TCP. That moved UDP packets with options past those without, at packet 22 of 1,500 in the first test with a real host.
The campaign could not find it, because its hosts have stream ports. Such a packet is now a barrier, as a fragment is.

## TAP ports

- **Steering** reads either family into the same variables. A fabric without `network6` gets no IPv6 code.
- **Class rules** stay without branches, for the verifier. A 128-bit comparison would take about 40 instructions a range, and 512 ranges would exceed a 16-bit jump. So a range is cut into pieces of equal leading words and one range of a word. A prefix is one piece, of 5 to 17 instructions.
- **MLD.** Linux reports its groups as soon as the device has an address, which must precede the ToR's first write. Each `netns add` so counted one or two frames as `tap_kernel_drop`. The device's egress hook now drops reports uncounted; no ToR needs them.
- **Devices start with IPv6 off,** because one in the machine's own namespace would take the ToR as its default router. Linux refuses neighbor entries on such a device (`ndisc_allow_add`).
- **Rails.** Linux joins IPv6 routes of one metric into a multipath route (`rt6_qualify_for_ecmp`), where IPv4 takes the first. So each device has its own metric.

## Results

Real processes on 4 cores of a machine with a load average near 50.

| Check | Result |
|---|---|
| `bench/real_hosts/debian_guest` | Debian 12 gets both addresses, both routes and the MTU. It echoes 100 MiB on each through five ToR kills, and no frame is refused |
| One TCP stream between namespaces, limited by CPU time, alternating | IPv4 4.58, 4.18 and 4.17 Gbit/s; IPv6 4.27, 3.83 and 3.96 |
| `netns add` of 8 hosts | 0.19 s without `network6`, 0.22 s with it |
| Four rails against one, on IPv4 | 3.68, 3.34, 3.56, 3.68 and 3.56 times, the last three alternating with 3.90, 3.59 and 3.76 for commit af4bbbe3 |
| The independent check, with every second flow on IPv6 | All 43 scenarios but those of a whole pod pass, with 3 s of faults each |
| Fuzzing under ASan and UBSan | 2 million inputs for the parsers, 30,000 for a ToR and 40,000 topology files; no finding |
| Linux 6.1, emulated | The steering tests and six tests with real hosts pass |

`suvi campaign --variant ipv6` runs a seed of six other variants with half of the flows on IPv6. The family comes from a separate hash, so the existing variants are unchanged.
Of 5,500 simulated seeds, none lost, repeated or reordered a packet, and three failed otherwise. Seeds 100959 and 102452 waited too long in the [fragment gate](fragment-gate.md), the first also without IPv6.
In seed 100986, a restarted ToR had one packet more in custody than its buffers hold.
