# Losses at host ports

## Problem
The fabric may lose only what is in flight on a link when that fails, and must count every loss. The guarantees had five exceptions at host ports, and some of those losses were in no counter.

## What became of each

| Loss | Now | Why it remains |
|---|---|---|
| A stream host's frames that a killed ToR had not read | Lost, uncounted | Impossible to keep or count only while the ToR alone holds the socket: the kernel frees them with it and counts nothing, and a sample of `SIOCINQ` misses all that the host wrote later. [A second holder](#a-second-holder-of-the-descriptors) could keep them, and was not built |
| One TAP read, and one write, that a kill interrupts | `input_lost`, `in_doubt` | A TAP device has no call that stores its result before a signal acts. Repeating the write could duplicate it |
| The device's and the shaper's queue at a kill, and what a TAP host sends until the next start | [`tap_kernel_drop`](bugs/tap-kernel-losses-uncounted.md) | The link has failed, and the host sees that it has no carrier. A second holder could keep them too. The queued frames stay uncounted on a device without [the eBPF counter](../docs/hosts.md#queues): that of a ToR without root, and a user's own if it has an egress filter or Linux is older than 6.6 |
| What a stream client leaves unread when it closes | [`unread`](bugs/unread-frames-uncounted.md), an upper bound | The close frees the queue and reports only that it was not empty. A client that is replaced, or whose ToR dies, may still read what was counted |
| Frames that are written while a TAP host changes its MAC address | `unread` | No call writes on condition of the address |
| Frames that are written as a bridge stops forwarding | [`unread`](bugs/stp-bridge-discards-packets.md), an upper bound | No call writes on condition of the bridge's state |
| A TAP host's excess | `tap_overflow`, `tap_kernel_drop` | The driver releases the sender's memory when it queues a frame. Only a qdisc can block a socket, and it knows only the link's rate, not that the ToR is paused or the destination slow. Any finite queue then overflows |
| Packets that wait for ARP | [Removed](bugs/listed-tap-first-resolution.md) on every TAP device | The neighbor table of a guest or a bridge is not the port's, and those packets never reach the link |

## A second holder of the descriptors
A process that held a copy of each host's socket and device would turn a crash into a pause, and so remove the first and third rows. It was not built. A stream client would no longer see its connection close, which is how it learns that a partly read or written frame comes again. A fabric without supervision would block its hosts for good, and the holder's own death would be the same fault again.
Those are costs, and no proof. What is impossible is to survive the death of every process that holds the descriptor. A holder that only counted the unread frames and then closed the socket would avoid the first two costs; it was not built either.

## A destroyed machine
Its ToRs' packets and counters are lost with it. The other ToRs count what they had sent there as `unconfirmed`, but nothing counts what its own ToRs had accepted and not yet delivered.

| Could be kept | By | State |
|---|---|---|
| Frames that a host had sent and its ToR had not yet reported to another machine | Nothing | Impossible: the host, its socket and its ToR end together, and no survivor has seen those frames |
| The counters, up to one report's age | Sending them to another machine | Not built |
| Every accepted packet, and an exact count | Accepting a packet only once another machine has a copy | Not built. It would add a round trip and a copy for each packet, and would only rename the first row's loss |
| Packets and counters across a reboot | Syncing them to disk | Not built; [state from another boot is deleted](../docs/custody.md#what-is-trusted) |

## Suspected faults

| Suspicion | Result |
|---|---|
| The port's queue drops by age during a ToR's own stall | [Fixed](bugs/tor-pause-expires-tap-frames.md) |
| A handover confirms a stale MAC address | [Fixed](bugs/handover-confirms-mac-address.md) |
| A bridge with STP drops held packets after a crash | [Fixed](bugs/stp-bridge-discards-packets.md) |
| TCP fragments are classed by their payload | [Fixed](bugs/shaper-reorders-flows.md) |
| A reconnection during a handover reuses the connection's id | [Fixed](bugs/closed-client-mac-address.md) |
| Only 64 of 127 ARP requests are answered; `accepted_bytes` omits early drops | Fixed: [the first](bugs/arp-burst-replies-discarded.md), [the second](bugs/port-counters-omit-frames.md) |
| The shaper's drops are undercounted just after `netns add` | By reading: `add` keeps an existing shaper, a new device's account starts at zero, and the eBPF counter does not depend on the qdisc |
| Each first fragment searches all flows | By reading: only a later fragment of an unknown datagram still does, which Linux does not send |
| An ICMP error answers a frame for the broadcast MAC address; an oversized packet is not fragmented | Unchanged. Both packets are counted, and [the second](neighbor-resolution.md#fragmentation) exceeds its own link's MTU too |
| QEMU's transmit queue stays paused after a ToR crash | Unchanged and not rerun. [QEMU removes its write watch](system-assumptions.md) at end of file, which a dead ToR cannot prevent |
| BBR resumes late after a pause above `hold_timeout` | [Linux's timer](bugs/tcp-stalls-after-long-pause.md), also without Suvi. [Dropping later acknowledgments](admission.md) lost packets that were sent after the pause |
