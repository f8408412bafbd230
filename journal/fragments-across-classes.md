# Fragments of several classes between two hosts

## Problem
Linux discards a datagram, uncounted, once 64 other fragments of its source have come between two of its own (`ip_frag_too_far`). 0.5.0 let classes pass each other, and had a [gate](fragment-gate.md) at the egress hold them once 40 fragments had passed an open datagram.
Held packets used the ingress's windows, which the awaited fragment needed too. Seven rules broke that cycle, and a timeout covered the rest. Independent testers, models, then found [five more failures](bugs/fragment-gate-loses-datagrams.md).

They have one cause. The gate had to know whether a fragment would still come, and how many of the host's own would precede it. Neither is known at the egress.

## Options
| Option | Outcome |
|---|---|
| More rules for the gate | Not built. No constant leaves the host its whole distance of 64, and each timeout trades a loss for a stall |
| All IPv4 fragments are in the default class | Not built. It needs no state, but a host whose fragments have only one class would lose that too, and bulk fragments would compete with default traffic |
| The ingress lets 40 fragments pass an unresolved datagram | Not built. It still needs to know which datagrams are open, so it keeps the timeout, and two destinations can fill each other's buffers |
| A datagram crosses as one record, like a run | Not built. It can have 64 KB in 119 fragments, and need never be complete |
| The egress repeats the fragments that the receiver has discarded | Not built. Other receivers would get duplicates |
| **A port's IPv4 fragments for one host keep their order** | For `ClassOrder` they conflict like the packets of one flow. The core knows nothing of open datagrams. A packet waits only for older ones in custody, so there is no cycle and no timeout |

This was the first remedy of 0.5.0, and had been dropped for two defects.

**A stream port paused one connection within a datagram.** `ConnectionDatagrams` now lets other connections pass an open datagram by 8 fragments, and then makes them wait. The port knows what the egress did not: whether the rest is waiting to be read.
So its timeout of 500 ms runs out only if the host has not sent the rest. If the rest is the paused connection's next frame, the port takes it. It reads no further: a host that interleaves its datagrams never ends all of them, and the buffer would have no bound.
A limit of 0 instead of 8 would let such a host stop its other connections. A TAP port already had such a rule for its queues, and now keeps one order for all classes, which replaces its table of unfinished datagrams.

**Each change of class took a round trip.** See [class-changes.md](class-changes.md). While fragments wait, later ones follow them into a lower class, and never into a higher one.

## Wrong guesses
A model that tested the first version (a52ae605) found three.

| Guess | Result | Remedy |
|---|---|---|
| Bulk fragments may follow a higher class for 128 fragments, while its buffer is under half full | The control buffer never fills, so a control datagram every 4 ms carried a bulk flood, and another host's training fell from 87 to 37 Mbit/s | No fragment takes a higher class. Training has 84 |
| A datagram ends with its last fragment, and one timeout is a bound | A middle fragment that came late opened it again, and five such or incomplete datagrams a second chained their timeouts: another connection got 20 fragments a second | A datagram ends with its last byte. A connection has a [budget of timeouts](bugs/lone-fragment-ends-protection.md) |
| A connection can wait for a paused one | Its whole packets for other racks waited 100 ms | The port takes the rest of the datagram despite the pause |

One order also exposed [two faults of the TAP port](bugs/tap-port-spreads-datagram.md), which the gate had mostly hidden.

## Comparison
Real processes and kernel receivers, with the testers' scripts. The gate's figures are the testers'.

| Case | Gate | One order |
|---|---|---|
| Bulk gets a packet every 7 s, beside training fragments | 2 of 4 datagrams | 4 of 4 |
| A flow changes its class within another's datagram | 101 of 102, after 1 s | 102, after 0.26 s |
| The host interleaves 28 datagrams | 217 of 224 | 224 |
| Every tenth bulk datagram is incomplete: control packets | 0 of 100 | 106 of 106 |
| A lone fragment and a slow reader: control fragments in 12 s | 40 of 60 | 60 |
| Packets beyond `egress_buffer`, for each class | 1,024 more | None more |

## Cost
- Fragments of two classes between the same two hosts share a rate, and a control fragment waits for the bulk fragments that its port took before it: 1.06 s on average beside a bulk flood that had 5 Mbit/s, where the gate had 1 ms.
  If the control fragments exceed that rate, they back up, and the host's whole control packets for that destination wait behind them: 0.22 s. IPv6 and other hosts are unaffected.
  A design that keeps the priority would leave the bulk backlog inactive, and change the class between complete datagrams. It needs the same in the TAP port and in a recovery, and was not built.
- The gate also saved a datagram that a host spread itself on one connection, if the other fragments were of another class. That is now lost, as on a wire.
- The stored counters have a new layout, and requests no longer carry bits for fragments.

## Limits
A host that uses several connections keeps 56 of the distance of 64. It loses a datagram if it pauses within it for 500 ms while another connection or TAP queue goes on; until it continues, that looks like a lone fragment.
The receiver also discards a datagram after 30 s (`ipfrag_time`), so a channel that is slower than a datagram in that time delivers none.
