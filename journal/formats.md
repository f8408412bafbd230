# One layout of the wire, custody and state formats

## Problem

Heartbeats, finer wire stamps, topology generations, traffic classes, runs of packets and wider switches all change the same records. Hellos require an equal wire version, so each
separate change would cost users one `down` and `up`, and would move the same offsets again.

## Decision

The numbers rise once for 0.5.0, in its first commit: wire 5, handover 5 and state 8. Mixed versions therefore refuse each other by name at every commit of the release.
Custody stays at 1 until its records change.

| Need | Where it goes | Rejected |
|---|---|---|
| Wire times from 100 ns to hours | A 4-byte stamp: a 27-bit mantissa and a 5-bit exponent, in ns | 2 bytes of microseconds, which round a 400 Gbit/s packet up 30 times |
| Liveness under load | A datagram kind with its own key and sequences, so that a second thread shares no nonce | A record in the link's stream, which waits for the batch |
| Which topology is in force | A generation in the hello and in each map entry | Counts and hashes of the file |
| The underlay's rate | A count of received bytes in each probe; zero, in one byte, within a machine | A history of sent probes at the sender, which cannot see losses in time |
| Where a flow waited | Each switch's shared state | Fields in data records, which every packet would pay for |

Reserved, and not yet built:

| Need | Where it goes |
|---|---|
| Four traffic classes | Two bits of each routed record, of the channel key, and of the custody record. An acknowledgment's flag byte is full, and a data record's has one free bit, so the class needs a byte of its own in the routed header |
| Runs of packets | A packet count in the data record; one sequence and one custody record for a run |
| Descriptors | The routed header and the data header move in front of all payloads of a datagram, unchanged in content |
| 254 links for each switch | A port index stays one byte. The map's body gets a varint size, and port sets lose their raw 64-bit form |
