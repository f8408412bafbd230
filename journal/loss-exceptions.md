# Losses at host ports

## Problem
The fabric may lose only what is in flight on a link when that fails, and must count every loss. The guarantees had five exceptions at host ports, and some of those losses were in no counter.

## What became of each

| Loss | Now | Why no more is possible |
|---|---|---|
| A stream host's frames that a killed ToR had not read | Lost, uncounted | They are in flight on the link that fails. The kernel frees them with the socket and counts nothing. A sample of `SIOCINQ` would miss all that the host wrote after it, which is everything if the ToR was paused first |
| One TAP read, and one write, that a kill interrupts | `input_lost`, `in_doubt` | A TAP device has no call that stores its result before a signal acts. Repeating the write could duplicate it |
| The device's and the shaper's queue at a kill, and what a TAP host sends until the next start | [`tap_kernel_drop`](bugs/tap-kernel-losses-uncounted.md) | The link has failed, and the host sees that it has no carrier. The queued frames stay uncounted on a device without [the eBPF counter](../docs/hosts.md#queues), such as one that the user created, before Linux 6.6 |
| What a stream client leaves unread when it closes | [`unread`](bugs/unread-frames-uncounted.md), an upper bound | The close frees the queue and reports only that it was not empty. A client that is replaced, or whose ToR dies, may still read what was counted |
| Frames that are written while a TAP host changes its MAC address | `unread` | No call writes on condition of the address |
| A TAP host's excess | `tap_overflow`, `tap_kernel_drop` | The driver releases the sender's memory when it queues a frame. Only a qdisc can block a socket, and it knows only the link's rate, not that the ToR is paused or the destination slow. Any finite queue then overflows |
| Packets that wait for ARP | [Removed](bugs/listed-tap-first-resolution.md) on every TAP device | The neighbor table of a guest or a bridge is not the port's, and those packets never reach the link |

## A second holder of the descriptors
A process that held a copy of each host's socket and device would turn a crash into a pause, and so remove the first and third rows. It was not built. A stream client would no longer see its connection close, which is how it learns that a partly read or written frame comes again. A fabric without supervision would block its hosts for good, and the holder's own death would be the same fault again.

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
