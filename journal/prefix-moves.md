# Moving a prefix

## The problems

- `apply` waited until the former owner's port had read its earlier frames. A TAP host that keeps sending made it [wait or refuse](bugs/prefix-move-waits-for-empty-port.md), and so did a dead ToR.
- Packets that had been transmitted to a disconnected owner [were given up](bugs/held-packets-ignore-moved-prefix.md), although the new owner was ready.

## Sources

A host now has `sources` beside its routed `prefixes`, so three files can permit both hosts, move the route, and revoke. The question was what one file that moves a prefix should do.

| Option | Result |
|---|---|
| Only the configuration decides | The former owner's queued frames are refused, as are both hosts' replies while the ToRs disagree |
| Refuse such a file, or require the new owner's machine to go first | Breaks the documented procedure |
| Keep the former owner in `sources` until the next file | A host keeps an address that the file has taken from it, for any length of time |
| **`apply` permits both, moves the routes, and marks the move as ended. The ToR revokes** | Chosen |

The ToR notes the offset at which each port's input ends, and accepts the old source below it. That replaces the lease, both waits, the refusal for a dead ToR and the count of its stored frames.
A TAP port serves flows in turn, so its offset was first taken when it was empty, and a host whose port never was kept the address. The port now reads as many frames as each queue had pending, notes its store's serial, and takes the offset
when no older frame is left. A stream port with class connections counts down each one's bytes in the same way.

The [permits for replies](bugs/prefix-moves-between-machines.md) stay. A machine that has not applied the file has no other way to learn that its host is the new owner.

The new test found a reordering. A recovery queued a packet under the owner of its source address, and later packets under their port. Once the two differed, one flow had two queues. Both now use the port.

## Recalling transmitted packets

Without an answer from the former host's ToR no design helps. The ingress ToR has the same state whether its copy was lost or was written to that host, and sending it to the new owner repeats it in the second case.
So those packets are still given up if that rack stays unreachable. With an answer, an earlier attempt raised `base` above the packets, and broke three promises. A *seal* avoids each:

| Event | Raising `base` | Seal |
|---|---|---|
| The egress ToR restarts, and the host returns before a delayed copy | A duplicate | It is in the delivery log before the report says so |
| The ingress ToR restarts before the answer | Counted as confirmed | `base` stays, and every later report repeats the seal |
| The flow has a later packet | It overtakes | The new owner gets nothing until the recall ends. One that ends without a seal pins its packets to the former host |

A seal is one bit, since a successor's sequences begin a whole window above the old ones. It covers the whole channel, so the former host's other packets return to its own queue.

Letting the former host's ToR forward the packets needs no new record. It was not built, because the flow's later packets go directly and would overtake them.

`RecallTest` moves two prefixes among three hosts while both ToRs restart, hosts come and go, and records are lost, delayed and repeated. No packet was lost, repeated or reordered in 8,000 seeds (simulated). Each part is needed:

| Left out | First failing seed |
|---|---|
| The new owner's wait | 2, reordered |
| Pins | 2, reordered |
| No recall toward a host with pinned packets | 9, reordered |
| Returned packets stored in front of the queue | 0, reordered |
| The stored seal | 6, repeated. The first version of the test missed this, and now replays all copies after a restart |

**Cost.** After a move, a ToR that has packets in flight to the former host sends nothing to the new one until the former's ToR answers. If that is down, the wait is 10 probe periods and 8 round trips from the ToR's start.
A packet is recalled once, so a second move before its delivery leaves it where it is.

## Stages

A ToR used to get its prefixes with the rest of its configuration, which [lost packets](bugs/prefix-moves-with-handovers.md) whenever the handovers took longer than `hold_timeout`.

| Option | Result |
|---|---|
| Refuse a file that moves a prefix and needs a handover | Many files that work would be refused, and a rollback could not be |
| Hand all ToRs over at once | No machine has the CPU time, and a bad configuration would stop every rack |
| Split the file into up to three rollouts | After a killed command, the first would complete a file that the operator has abandoned, and rollbacks would stay unstaged |
| **Patch the prefixes into each ToR's running configuration** | Chosen |

A prefix whose new owner exists moves before anything else changes, and one for an added host after the last handover. Nested prefixes that change move together, so each address has its old or its new owner. A rollback is staged by the same code.
A prefix that only appears or disappears needs no early stage. The first version gave it one, and a rollback then needed a paused ToR that would otherwise have been unchanged.

Several machines apply a file at different times. The first would route to a port that does not exist yet, or cut off the rack from which the others must recall. Requiring an order of machines fails when two need each other, so all refuse those two combinations.

## The former host's route

A namespace that loses a prefix gets a route to it only after the local ToRs have delivered what they had accepted, because it could send such packets back. One packet for any absent host made that wait last `hold_timeout`, whatever `--timeout` or a signal said.
A first fix ended the wait at `--timeout` and went on. The ToRs now [name the former owners](bugs/route-precedes-packets-of-lost-prefix.md) for which they hold packets, so only those count, and the timeout rolls back.
