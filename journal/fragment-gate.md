# The fragment gate of 0.5.0

It has been [replaced](fragments-across-classes.md). Commit 72880804 has its code and tests.

## Problem
Linux discards a datagram, uncounted, once 64 other fragments of its source have come between two of its own. Classes pass each other at a host's port, in the channels, on links and at the destination's port.
The [first remedy](bugs/fragments-merge-classes.md) kept all fragments between two hosts in the order of their acceptance. It had two defects, which a model's independent test found:

- The order of acceptance is not the host's. The ToR pauses one connection of a stream host within a datagram while another goes on, so datagrams were still lost.
- Two fragmented flows shared one class, and waited a round trip at each change.

## Options
| Option | Outcome |
|---|---|
| Keep the order, and never pause within a datagram | Not built. It ends the loss, but the flows still share a class |
| The egress holds each datagram until it is complete | Not built. A packet stays in its ingress buffer and its grant until it is written. Those can be 24 packets and one, a datagram has 45, and a TAP port begins one for each destination. Each such deadlock would cost a timeout. A kill within the write splits the datagram all the same |
| The egress lets only one class have open datagrams | Not built. A guest's two threads interleave theirs on one connection, so the awaited fragment can lie behind a full buffer of held ones |
| A flag says that the ingress has the next fragment | Not built. It needs no timeout, but a host's thread that loses its processor for 64 frame times would lose its datagram |
| **The egress holds other classes once 40 fragments have passed an open datagram** | `FragmentGate`. The 40 that were written have freed as much at the ingress, and the awaited class has its own buffers, so its fragment can always come |

IPv6 has no such distance, so its fragments are not counted. Within a class nothing passes a fragment, so a class only has to receive the host's order. That took three changes:

- A fragment no longer follows its flow into another class, where it would meet that class's datagrams. So a fragmented flow that alternates between classes now moves one datagram in each round trip.
- A stream port finishes one connection's datagram before another connection begins one in the same class.
- The ingress stores the flow of each open datagram. After a restart, the rest of one had no flow, and so waited for all other classes, which the egress held for that very fragment.

The egress stores which classes of a source have open datagrams, before it writes their first fragment. Its successor holds the others until each of those has sent a fragment.

## What kills and `apply` then showed
A model's independent client, rerun with kernel hosts that send fragments in four classes at 1.5 times the link rate, lost one to three datagrams in 10 s in four more ways:

| Cause | Remedy |
|---|---|
| The stored fact was "sent a fragment lately", so a successor waited 2 s for classes with nothing open | The class is cleared when its last fragment is written |
| Meanwhile two hosts of a rack each filled the grant of the class that the other's datagram needed | Held packets add to their channel's grant |
| `apply` gave the rest of a datagram another class, or merged two classes that a TAP port had interleaved | A datagram keeps the class of its first fragment, and in a TAP port classes pass only between datagrams |
| One datagram failed its UDP checksum, and another its reassembly. Connected sockets count their identifications separately, so two classes can overlap datagrams with the same one. That cause is inferred | A first fragment waits while another class has its identification open. This may also be the one failure that was seen earlier, with 900 sockets |

## The timeout
An incomplete datagram holds only its own source's packets in other classes, from the 41st fragment on. The egress cannot tell a late fragment from one that will never come, but the ingress ToR can. The held channel keeps requesting
acknowledgments, and each request has a bit for each class and host with fragments in custody or in its port. While the bit is set, the wait lasts up to `hold_timeout`. It ends at the first request without the bit after 500 ms, but 100 to 250 probe periods.

A model's review found the need for that: with only the timeout, a bulk fragment that the fabric delayed by 1 s lost its datagram, which the first remedy had not. Waiting ten times as long while the channel delivers other packets covered only
a moving backlog, and made a lone fragment in a busy channel stall for that long, so it was removed.

The campaign's lone fragments showed four wrong guesses:

| Guess | Result |
|---|---|
| 500 ms suits every fabric | 10 of 757 seeds, with periods of 1 ms, made no progress in 400 periods |
| Counting periods makes the timeout proof against stalls | A switch that runs in one period of 100 waited 100 times as long. Now a gap counts, up to half of the timeout |
| A rack without a trusted route is in an outage | Slow machines have suspect routes most of the time. A recent record from the rack now counts too |
| Held packets need no MAC address yet | A reconnected host that ignores ARP then waited for both timeouts in turn, in either order |

## Two hosts that wait for each other
The gate holds one source, but a rack's hosts share their channels. So the packets that it holds of one host can stop the fragment that it awaits of another, and the reverse. The first rule against that hang ignored the bit while the awaited channel had held
packets, so only the timeout ended it, at the cost of a datagram. That seemed rare: one run in 45 had lost one. With two hosts, datagrams of up to 60 KB and faults of up to 0.8 s, 16 of 20 runs did.

None of these designs was built:

| Design | Objection |
|---|---|
| No gate; the ingress sends at most 60 fragments of other classes while a datagram is unresolved | It cannot hang. But training then moves 60 fragments in each round trip of bulk, which has 2% of a full link |
| Only one host of a rack has several classes in flight to a destination | The other hosts' training waits for their bulk |
| A datagram opens only once it is complete at the egress, or in the one class of its rack that has a token | Lone fragments would queue for the token, and a restart of the egress makes complete datagrams incomplete |
| A stopped channel is sealed, and its packets return to the ingress queue, as in a recall | It ends any stop, whatever its cause. But a seal needs a report of the whole window, and held packets make that too long |

**Chosen:** the awaited fragment always arrives, so the wait needs no exception. **Wrong guess:** that only a full buffer stops a channel, and later that only a restart does too. There were seven ways:

| A held packet keeps `base`, and so | Remedy |
|---|---|
| A restarted ingress sends nothing new, since its sequences go on a whole window higher | A complete report that answers the new process shows the highest used sequence, and the channel goes on there |
| The grant fills, or the sequence window (two ways) | After a report without news, a port with a queued fragment and no sent packet sends one packet beyond both |
| A lost packet lies more than a grant above `base`, and is not resent | That distance counts from the oldest packet that has not arrived |
| Held and resolved packets alternate, and fill the 256 runs of a report | Reports cover the window in turns. The part before says "received" for both |
| The egress buffer fills | A channel whose packets are all held may put its next one into a reserve of 1,024 |
| After a restart of the egress, the oldest packet is resent and held again before a report has described the others, which then count as received for good | A report without news checks all. Only the property test found this one |

All apply only to a channel with an unresolved fragment, so other traffic is unchanged. The bit was wrong in four more ways:

| Defect | Remedy |
|---|---|
| Other hosts kept the held channel busy, so it sent no request | It asks every 10 periods while its oldest packet waits |
| The requests were lost, and the timeout ran on an old one | Only a request after the timeout ends the wait. **Wrong guess:** that one always comes. In one campaign seed the ingress had given the held packets up, so the egress now polls a silent channel, and needs no request from a wiped ToR |
| Every eighth host had the same bits, and a host's own held packets set them. Without the old exception, lone fragments would wait for `hold_timeout` | A request names its group of eight in `sequence`. A lane with held packets needs no bit. If the ToRs disagree on an address's host, its group is omitted, which counts as no bit after ten rounds; after one, 4 of 1,200 seeds lost a datagram |
| After a kill, the rest of a datagram waited in the TAP port behind higher classes, and so was not in custody, while the outage had used most of the timeout | The driver tells which classes have a fragment in the port. Only real kernels showed this: 2 of 26 runs, and 5 of 12 with kills alone |

| Check | Before | After |
|---|---|---|
| `FragmentRackTest`'s random scenarios: 2 to 10 hosts, outages of classes, loss, restarts of both ToRs, `egress_buffer` from 32. Simulated | 120 of 120 seeds failed | 0 of 3,000 |
| `test_fragment_faults.py`, 12 s each, kernel hosts | 16 of 20 runs failed; the seven that were read had 2 to 5 reassembly failures | 0 of 40 |

**Limits:** the receiver still discards a datagram that the host itself spreads: within a class, or by pausing within it for longer than the timeout beside 64 fragments of another class. Two constructions were not seen in any run.
A flow can have two datagrams open in two classes on two connections, and the ingress then orders them. The reserve is finite.

**The lone fragment stays.** The wait for it is the wait for a paused host, and until that host goes on nothing tells them apart. About one campaign seed in 1,000 to 10,000 is late for it: 50982, 77000554, 77001044, 95016261, 95018194, 95026802 and 78000959; of `slow-checks`, 3 in 1,000.
Counting the timeout from the datagram's latest fragment, instead of from the first held packet, would spare only waits for old datagrams.

## Two owners on one port
A port can send from the addresses of several owners, as with `sources`. The ingress counted it as one sender, and the gate as two. Each source's rest then waited behind the other's held packets until `hold_timeout`, and a datagram was lost.
In a directed simulation that took 120 held fragments with an `egress_buffer` of 32, and 3,000 with the default.

| Option | Outcome |
|---|---|
| A record names its port, and the gate counts by that | Not built. It costs every record a byte. And one owner's fragments in the awaited class would pass the other's open datagram without limit |
| The ingress queues by owner | Not built. Every packet needs a lookup, a port gains a share for each owner, and a [prefix move](prefix-moves.md) gives one flow two queues |
| **The queue stays by port, and the packet beyond the grant is chosen by port and owner** | It is that owner's oldest, so it passes only other source addresses. `ClassOrder` already counts fragments by address, so the choice scans no queue |

**Wrong guess:** that this suffices. Held packets also fill the port's ingress buffer, and then the awaited fragment is still in the host's port, behind one of the other owner. So a report without news moves 16 packets' bytes to the hold buffer,
if the port is paused with an unread fragment of that class, and one of its owners has fragments only in other classes. A port with one owner never meets that condition.

| Failed scenarios, simulated | Before | With the choice by owner | With the hold buffer too |
|---|---|---|---|
| The two directed tests, with the rest in custody | 2 of 2 | 0 | 0 |
| A saturated port whose 2 to 4 owners alternate within their datagrams: seeds that stall for 10 s | 10 of 12 | 5 of 12 | 0 of 60 |
| The random scenarios, with 2 or 3 owners on each port | Some of 24 | 0 of 24 | 0 of 1,000 |

**Cost:** a channel without a `ClassOrder` no longer sends a packet beyond its grant, and an IPv6 fragment no longer earns one. No held packet waits for either.

**Limits:** the second remedy needs room in the port's hold buffer. The saturated port used at most 2.7 of its 269 MB in 60,000 fragments, and 8.6 MB in a million (four of the worst seeds); no bound is proved. No kernel host was run with two owners.

## Results
Real processes, 20 Mbit/s links, 6 s, a kernel as the receiver; one run each. The flows offer 30 Mbit/s each, in datagrams of 8 KB unless stated.

| Sender | Datagrams before | After |
|---|---|---|
| Stream; training and bulk | 1,392 and 153; 1 lost | 1,650 and 48; none lost |
| Stream; control, training, and bulk of 60 KB | 9 lost | None lost |
| TAP; training and bulk | 496 and 496, which is 56% of the link | 1,666 and 52, which is 97% |
| TAP; the same with 60 KB | 121 and 120 | 227 and 8 |
