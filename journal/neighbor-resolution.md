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
one request interval of traffic, and [no design can avoid that](bugs/stream-client-changes-mac-address.md). The time was 10 s at first, to spare clients that only receive, but one request a second is 42 bytes.

## Announcements and sources
The source of a frame tells the address that the host had when it sent that frame. On a TAP port the frame can have waited for seconds, while ARP and other
flows passed it. Nothing tells its age, because it waited in the host's qdisc. So only ARP, neighbor discovery and DHCP are announcements, which are certain.

| Option for a source that differs | Outcome |
|---|---|
| Take it | A backlog restored the former address for as long as it lasted, and deferred each request |
| Ignore it | A stream client may ignore ARP, and each unannounced change would cost a request interval |
| Ignore the addresses that the host has left | The list ends with the process, while the backlog does not. A host may also return to an address |
| **Ask, and hold the host's packets until it answers; without an answer, take it after 200 ms** | Chosen for TAP ports. It needs no stored state, and loses nothing whichever address is right |

An address that an answer has contradicted is ignored while its frames keep coming and the host keeps answering, or a backlog would cost a request for each frame.
A stream has its frames in order, so its port takes any other source at once. A TAP port's frames no longer defer requests, so a backlog hides no silent change.

**The interval** bounds the loss after a silent change. A first guess was to lower it to 100 ms for all hosts. A client that reads a frame every 0.4 s would then have got
four requests for each frame that it read. So 100 ms follow an announcement, and 1 s follows a request without an answer. Below 1 Mbit/s the interval grows, so that requests take about 1% of the link.
A host that receives without sending, and any TAP host that receives, gets ten requests a second. The first packet after an idle time still goes to the last known address, beside the request.

## Fragmentation
RFC 1812 asks a router to fragment a packet without DF that exceeds the next link's MTU. All ports share `host_mtu`, so such a
packet also exceeds the MTU of the link that it came from, where a NIC would drop it. It stays `too_big`, with an ICMP error.
