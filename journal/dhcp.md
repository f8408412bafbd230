# DHCP

## Problem

A QEMU guest asked for a lease, got none, and needed its address typed in.

## Decisions

A port has one address, which the topology gives. So the server is a function of the request, in the switch core, and has nothing to recover after a crash.

| Question | Chosen | Rejected |
|---|---|---|
| Where does it run? | In the ToR's gateway | dnsmasq on a host: it needs a relay, and fails with that host's ToR |
| How long is a lease? | Infinite | A finite one: a ToR outage that outlasts it takes the address, and with it the connections that the outage would only have delayed. A guest that boots on another port gets a NAK |
| Who gets the address behind a bridge? | The station that has it, for as long as it answers ARP. Another's request causes an ARP request, and is served when that has gone unanswered for 1 s, usually at its first retransmission | Anyone who asks: each guest behind a gateway host's bridge would get that host's address, and NAKs for its own server's leases. The first MAC address for good: a TAP port stays connected when its guest is replaced |
| Which packets are DHCP? | UDP to port 67 at the gateway or 255.255.255.255 | Any to port 67: hosts may run servers for one another |

Two stations that boot within a second of each other are served in turn only if the first answers ARP by the second's next try. A client that probes for conflicts for several seconds may not.

## Checks

`bench/real_hosts/debian_guest` boots Debian 12 with ifupdown and dhclient under QEMU 7.2. The guest got its address, gateway and an MTU of 4,000, and echoed 100 MiB of TCP unchanged through five kills of its ToR, of 1 s each.
Nothing was dropped. The system tests use BusyBox's udhcpc on a TAP port, and iPXE on a stream port. The parser ran 1.5 million fuzzed inputs under ASan and UBSan without a finding.

The test for DHCP in front of each packet adds under 0.01% to the 4.36 billion instructions of a simulated permutation on 32 hosts.
