# IPv6 hosts: a design, not yet built

## Problem

A ToR counts IPv6 as `unsupported_type`, and TAP devices have it turned off. `Ipv4Address`, a `uint32_t`, names both a host and a machine, so the compiler cannot list the code that must learn a second family.

## Steps, each of which can land alone

1. **Separate the types.** `MachineAddress`, a struct, replaces `Ipv4Address` in `Endpoint`, `ListMachines`, placement and `--machine`. The stored JSON keeps the integer. What still says `Ipv4Address` is then about hosts.
2. **One view of a packet.** `IpPacket` gives the family, size, hop limit, traffic class and flow key. `DecrementTtl`, `MarkCongestion` and `GetFlowKey` branch on the version nibble.
   Channels are keyed by host locations, so the wire, custody and transport formats need no change, and the promises carry over. The EtherType at egress follows from the nibble.
3. **Addresses.** Rack R has the /64 `network6` + R, with the gateway at 1 and port N at N + 2, so `FindHost` stays arithmetic. Prefixes get a second sorted list.
4. **The gateway.** Neighbor solicitations are answered as ARP is, and confirm the same `Neighbor`. ICMPv6 errors share the rate limits; Packet Too Big needs a `host_mtu` of 1,280 or more.
5. **TAP ports.** `TUN_F_TSO6`, the segmenter and the coalescer; the steering program; held fragments; routes, rules and permanent neighbors.
6. **The checkers:** the campaign's frames, the independent check, and a fuzzer for extension headers and neighbor discovery options.

## Open choices

| Question | Proposal | Why |
|---|---|---|
| SLAAC or DHCPv6? | Router advertisements with the M flag and no A flag, and a DHCPv6 server as stateless as [DHCP](dhcp.md) | SLAAC in the rack's /64 gives addresses that name no port. Every ToR would need learned state that outlives a crash. A /64 for each port would allow SLAAC, and is the better choice if guests without DHCPv6 matter; it needs 19 bits at the limits, so a /45 |
| The flow of a fragment | As for IPv4 | The flow label is optional, and Linux changes it after a TCP timeout, which would break a flow's order |
| Extension headers | Walk a bounded number to find the ports, and count a longer chain as `malformed` | Work for each packet must be bounded |
