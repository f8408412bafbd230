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
