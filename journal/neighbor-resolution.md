# Learning a host's MAC address

## Problem
A ToR took the source of any frame for its host's MAC address, and never asked again. On a port in a Linux bridge, the bridge's own
IPv6 frame redirected the guest's traffic, and a host that changed its address in silence was unreachable for good. In both cases
the packets counted as delivered.

## Options

| Option | Outcome |
|---|---|
| Learn only from ARP, as Linux does | Breaks stream clients that ignore ARP, which the manual allows |
| Delete the address after three unanswered requests, as Linux does | The answer of a host under backpressure is not read, so a busy guest would get broadcasts, whose TCP Linux ignores |
| Unicast requests first, as Linux does | They only delay finding a changed address, and a port has one host |
| **Learn from ARP and IPv4 with the host's address; broadcast a request after 1 s of silence; keep the address** | Chosen |

A MAC address usually changes while the interface is down. A TAP port sees that as `EIO`, and treats the interface's return as a new
connection: waiting frames get their destination only after the next answer, so none is lost. A change without that costs up to
1 s of traffic, and [no design can avoid that](bugs/stream-client-changes-mac-address.md). The time was 10 s at first, to spare clients that only receive, but one request a second is 42 bytes.

## Fragmentation
RFC 1812 asks a router to fragment a packet without DF that exceeds the next link's MTU. All ports share `host_mtu`, so such a
packet also exceeds the MTU of the link that it came from, where a NIC would drop it. It stays `too_big`, with an ICMP error.
