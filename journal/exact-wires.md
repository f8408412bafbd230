# Exact wires

## Problem

Each link had a token bucket of two batch intervals, 31 KB on the reference preset, and charged for a packet after sending it.
A short flow therefore skipped its serialization, and only the wait for batches hid that. Forwarding at once would have turned
the error into a gain. An outside client shows it on release 0.1.0: on 2 Mbit/s links with 25 ms batches,
`test_no_packet_arrives_sooner_than_rate_and_delay_allow` fails both within a rack and across two.

## Which side keeps the clock

The first three options were rejected by arithmetic for the reference preset (25 ms batches, 2.4 ms for a packet, about 4 ms
between two tiers' wake-ups), and not built.

| Option | Why not, or why |
|---|---|
| The sender waits until a packet's serialization has ended | A wake-up for each packet, or else the batch's wait and the serialization add up at each hop |
| The receiver serializes each datagram from its arrival | At 55% load a datagram takes 14 ms, so half its packets miss the next tier's wake-up and lose 25 ms at each hop. Real packets would have been spread over the interval before. A sealed datagram cannot be released in parts either |
| One stamp for each datagram, and one "free from" time for each link | A batch reads by input port, not by time. One late packet from the first port pushes all others behind it, so a queue of half an interval appears at any load |
| **A stamp in each record, and a schedule with gaps for each link** | Chosen. The sender computes when the record would have left a real wire, and that becomes its ready time at the next switch. Only the destination ToR waits. A packet takes the larger of its wire time and its batch waits, not their sum |

The stamp is relative to the sending, and the receiver adds it to the kernel's arrival timestamp. Whatever the machine or the
underlay adds in between makes the packet later, never earlier. It costs 2 bytes in 1,470.

Acknowledgments are held like data, so the window's round trip is no shorter than the wires'. Holding before the transport, and not
in the host port's queue, keeps a packet that is not yet due from blocking one that is.

## What went wrong

| Assumption | What happened | Fix |
|---|---|---|
| Stamps keep a flow's order on one path | Two datagrams can be delayed unequally between the batch's clock reading and their arrival. Found by reading the test that runs one path without the resequencer | The ToR remembers the due time of each flow that has a held record |
| The batch's start time precedes all its input | A frame can be written, and a datagram sent, after the clock was read | Host ports read the clock after `recv`; arrival times are no longer clamped to the batch's start |
| All control records can have priority | A request for an acknowledgment would overtake the copies that it asks about | It takes the end of the schedule |
| Only a link in use needs to catch up after a late batch | A spine that ran once in 100 ms had credit for two packets on an idle link, and kept the third for another 100 ms. That credit had only been withheld to limit bursts, which the schedule now does | Any link catches up after a gap of more than a probe period |
| A reservation outlasts a change of rate harmlessly | A 64 KB size probe at 639 kbit/s reserved 0.8 s, and delayed packets for that long after the rate was restored (campaign) | A faster rate shortens what is left |

## A limit

A Unix stream socket has no timestamps, so a frame's serialization on the host link starts when the ToR reads it. The wait for that
read is the only batch wait that cannot overlap. To keep the link busy the ToR reads two intervals ahead, and a small packet of a
host that sends at line rate waits behind what was read before it.

## Tried without a gain

Simulated, 3 pods of the reference shape, one-packet flows beside training traffic, one seed; p99 in ms, from 139.

| Change by itself | p99 | Verdict |
|---|---|---|
| Report the wait in the schedule as queue delay | 126, but 131 against 122 once ToRs deliver at both phases | Dropped. A window's own burst then counted as congestion, and a flow over a 100 ms link fell from over 72 to 62 Mbit/s |
| Traffic hosts that never catch up, and write 1.1 intervals ahead | 140 | Dropped |

## Where the wires still flattered the fabric

Packet traces of 0.4.0 showed a resequenced packet using its host link from before its release. Separately, a ring at 400 Gbit/s finished in 0.990 of its lower bound, and its flows in 0.985 of their ideal time.
The schedule with gaps is what lets a batch's wait overlap with serialization, and it does the same for *any* wait that does not raise the packet's ready time. So each wait was examined:

| Wait or rounding | Error | Fix |
|---|---|---|
| Resequencing | The held packets of a flow crossed the host link before their predecessor had arrived | A packet is ready no sooner than the one released before it in its channel. That also covers a predecessor that comes first in a batch but is due later |
| A window, a pacing timer or a route at the ingress | The packet counted as ready at the previous batch, which in an idle switch is a period ago | It is ready now, unless it has just been read or only full uplinks held it |
| No next hop, or a move to another link, in transit | It kept its ready time, so it crossed the remaining links in no time | It is ready when it joins the new link's queue |
| A host that is disconnected, unresolved or does not read | Up to two batches of frames arrived at once | The link is free only from when the host is |
| A paused switch | Its links had all the pause's time | They have one period of it, or on a host link one full frame's time if that is longer, and in the [network model](simulation-models.md) none |
| Transfer times rounded down to 1 ns | 1,514 bytes take 30.28 ns at 400 Gbit/s: 1% | `SerializationClock` rounds each end up and carries the error. Rounding every packet up would cost 6% at 800 Gbit/s |
| Stamps in whole microseconds | Late, not early, but by 66 packets at 800 Gbit/s for each hop | 27 bits of nanoseconds and an exponent: 2 more bytes |
| [A very slow link](bugs/very-slow-link-delivers-early.md) | Stamps were capped | The receiver holds the record |

A first-in, first-out host link would have fixed resequencing in one line too. It was rejected by the arithmetic of the third option above: a batch presents packets by input port, so one late packet would push all other channels' behind it.

**A wrong guess:** that a pause can always discard all its link time. A ToR that runs one batch in 40 ms then scheduled each frame to end just after that batch, and wrote it 40 ms later. `SlowHandoverTest` never became idle. A process cannot tell a pause from a wait for a core, so it keeps the one period that the shaper already allowed.

**A second one:** that one period is enough. 9,014 bytes take 1.44 ms at 50 Mbit/s, so with a period of 1 ms such a frame still ended after the batch, and waited for the ToR's next run. The campaign found that in 7 of 5,000 `slow-checks` seeds. A host link now keeps the time of one full frame if that is longer, as a token bucket must hold one packet. A frame still starts no sooner than it is ready and overlaps no other, so a paused ToR is never faster than one that ran. Raising the campaign's deadline by a gap was rejected, since no physical limit requires that wait. A TAP port still has only one period, which was not tested with such frames.

0.4.0 against 0.4.0 with only these fixes and the 3 more bytes of header, on `small`. They were not measured one by one, except that an earlier experiment with the resequencing fix alone took the simulated 20 ms step from 1.175 to 1.208, which is all of its rise.

| Step / bound, or ms | Simulated, machine model: before | After | Real processes: before | After |
|---|---|---|---|---|
| 20 ms step | 1.173 (1.168 to 1.193) | 1.210 (1.197 to 1.222) | 1.36 (1.33 to 1.59) | 1.39 (1.35 to 1.49) |
| The same under `spray`; `ecmp` | 1.33; 3.16 | 1.42; 3.16 | | |
| 750 ms step | 1.032 | 1.036 | 1.038 (1.035 to 1.081) | 1.040 (1.038 to 1.054) |
| The same under `spray`; `ecmp` | 1.078; 3.07 | 1.080; 3.08 | | |
| Asymmetric fabric | 1.127 | 1.133 | | |
| Small flows beside elephants, p99 | 7.9 | 8.1 | | |
| All-reduce | | | 1.16 to 1.21 | 1.17 to 1.21 |
| 100 permutations of 20 ms | | | 1.25 to 1.30 | 1.29, 1.40, 1.41 |
| Storage, under 32 KB, p99 | | | 16.7 to 17.0 | 16.8, 16.8, 18.3 |

Simulated rows are medians of 3 to 5 seeds. Real ones are three alternating rounds on 32 vCPUs, with three seeds in each for the first two rows. In each round of 19 s the vCPUs waited 8 to 16 s for their host before, and 22, 2 and 23 s after; the quiet round has the lowest figure of the last three rows.
The simulated 20 ms step had met its target of 1.20 only through the error.

`LowerBoundTest` draws 300 fabrics from 1 Mbit/s to 800 Gbit/s, and compares every flow and job with its bound. A bound is too loose to show a wait that was overlapped, so `ReleaseTimeTest` checks resequencing directly.

Changing the wire format redrew every seeded test, and three failed. All three had passed by chance: on 0.4.0, one fails for 6 of 24 seeds and another for 2 of 24, and the third asserted at one instant what it elsewhere allows to be false 2% of the time.

**A switch that runs one batch between pauses** could send only one period's bytes on each link in it. That was the capacity at which `SlowTierTest` ran, and 14 of 24 other seeds missed its bound. It now sends a dead interval's bytes, dated ahead, which leaves 5.
In those a record waits one gap for the slow switch's echo, and another in that switch. Giving the same budget after any pause was tried first; a switch that resumes then sends a burst, which `ResumedSwitchReportsTheStallAndSendsNoBurst` forbids.
