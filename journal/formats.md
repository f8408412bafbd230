# One layout of the wire, custody and state formats

## Problem

Heartbeats, finer wire stamps, topology generations, traffic classes, runs of packets and wider switches all change the same records. Hellos require an equal wire version, so each
separate change would cost users one `down` and `up`, and would move the same offsets again.

## Decision

The numbers rise once for 0.5.0, in its first commit: wire 5, handover 5 and state 8. Mixed versions therefore refuse each other by name at every commit of the release. Custody followed when its records changed.

| Need | Where it goes | Rejected |
|---|---|---|
| Wire times from 100 ns to hours | A 4-byte stamp: a 27-bit mantissa and a 5-bit exponent, in ns | 2 bytes of microseconds, which round a 400 Gbit/s packet up 30 times |
| Liveness under load | A datagram kind with its own key and sequences, so that a second thread shares no nonce | A record in the link's stream, which waits for the batch |
| Which topology is in force | A generation in the hello and in each map entry | Counts and hashes of the file |
| The underlay's rate | A count of received bytes in each probe; zero, in one byte, within a machine | A history of sent probes at the sender, which cannot see losses in time |
| Where a flow waited | Each switch's shared state | Fields in data records, which every packet would pay for |
| Four traffic classes | A byte in the routed header: the class, the backlog bit, the sparse bit, and four bits that count reserved label slots. The class is also in the channel key and the custody record | The flag bytes, of which an acknowledgment's is full |
| Runs of packets | One data record, sequence and custody record for [a large TCP segment](tcp-runs.md) | |
| Forwarding without a copy | [Label slots](transit-path.md) that the sender reserves in the record | A block of descriptors in front of the payloads, estimated to save 2.7% |
| 254 links for each switch | A port index stays [one byte](wide-switches.md) | |
| A nonce that survives a snapshot | [8 more bytes](sealing.md) in a sealed header | |
| Queries through the fabric | [A probe's type with a flag](whole-fabric-queries.md), and a source route | A routed record, which names only racks |
| Runs of a stream host's packets | Nothing new: they are equal in size, so the first IP length tells them from a TCP run | A flag in the packet count, which custody and each packet object would have needed too |
| IPv6 | Nothing new: the packet's version nibble, since channels are keyed by host locations | |
| Cheaper probes on large fabrics | One entry for a run of equal delays or capacities | |

The formats of 0.5.0 are complete: wire 5, custody 2, handover 5 and state 8.
