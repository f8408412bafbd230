# Sending a run in parts

## Problem
A run has one sequence and one custody record, and 0.5.0 sent every copy of it whole. A queue of 24 KB dropped the last datagrams of each copy, [for ever](bugs/run-exceeds-underlay-queue.md). The same indivisibility made a path that became lossy resend
21 packets for each lost datagram, and a link that became slow spend seconds on one record. `RunLimit` cannot help, since it applies only to runs that have yet to be accepted.

## Options
| Option | Outcome |
|---|---|
| Let `RunLimit` grow only with runs that have arrived | Not built. The first run that is too large still stops its channel, and a queue can shrink |
| Split the custody record, and number the packets anew | Not built. Later sequences name the run as their predecessor, and a delayed whole copy would repeat its packets. A full file system could refuse the new slots |
| Pace a record's datagrams on the link, or rotate their order | Not built. A link cannot know the queue's size, and the pieces of two copies cannot be joined, because each has its own header |
| Parts that the egress joins, but does not report | Not built. Each retry would repeat all parts, and a queue would drop the same ones |
| **Parts with the run's sequence, which the egress joins and reports** | Custody, the delivery log and the proof of order are unchanged, since the egress releases only whole runs. Either ToR may forget the parts |

A part is an equal share of the bytes, so it is no larger than a packet, and both forms of run need no parser. Each takes room in the window and on the uplink like a packet.

**When.** Every retransmission goes in parts: a rule that tried a second whole copy would need its own proof of progress. A first copy is divided if it is over twice the window or twice the `RunLimit`. A port makes runs of half the window, so that must have fallen fourfold.

**Wrong guesses:**

- That a report's set of parts can replace the sender's. Reports overtake each other, so an old one would cause duplicates. The sets are joined; if they add up to the whole run and that is still missing, the egress has lost some, and the latest set stands.
- That a sequence and a timestamp identify a copy. The loop check took two parts on one link for a loop.

## Cost
Wire version 6. A part has 4 more bytes of header, and is copied once at each end. A report names at most 32 partial runs; later ones are resent whole, in parts. A capture on a link between switches omits the parts of a TCP run, which are no packets.
