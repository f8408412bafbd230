# TAP ports that can be paused

## Problem
A TAP device took frames at any rate, so [a shaper](host-queues.md) held a namespace's sockets to the link's rate. Nothing could hold them to less. With default settings,
three blocking UDP senders to one host lost 25,908 of 60,000 datagrams, and 30 ToR kills lost 17,290 to 28,851 of 120,000. The shaper was also a second scheduler, whose 272 classes
took turns within datagrams. It and the count of lost frames caused 21 of the 68 known issues, and each fix had added a rule.

Figures are of real processes on four cores of a shared virtual machine with Linux 7.3, unless they say otherwise. "Before" is 0.4.0.

## The port
A minimal relay joined two namespaces. It got 10,000 datagrams while it was stopped, then 320 fragmented ones, and one TCP flow.

| Port | The sender blocks; arrived | Fragmented, arrived | TCP order | Relay's ns/byte |
|---|---|---|---|---|
| TAP, also with `TUNSETSNDBUF` or `IFF_NAPI` | No; 4,096 | | Kept | 0.32 to 0.34 |
| With one `tbf` | At its rate; 4,096 | 320 | | |
| **With `IFF_BACKPRESSURE`** (Linux 7.2) | Yes; all | 320 | Kept | 0.29 to 0.33 |
| TAP with io_uring batches | | | Kept | 0.33 to 0.37 |
| veth and an `AF_PACKET` ring | No; 512 | 11 | 0 to 27 late | 0.30 to 0.32 |
| veth and `AF_XDP` | No; 4,096 | 99 | Kept | 2.3 to 2.6 |
| veth and macvtap | Yes, also on 6.1; all | 320 | 39 to 55 late | 0.36 to 0.40 |
| The same with RPS | Yes | 317 to 319 | Kept | 0.35 to 0.37 |

Rings of 32 still dropped 16 of 6 million frames, because the kernel frees entries in batches and can wake a queue too early. Rings of 16, 30 and 256 dropped none of 4 million each. The ring has 30.

## Which queue
Backpressure stops a whole queue, and a flow must keep to one queue or be reordered. Median delays beside elephants, at 100 Mbit/s:

| Queues | Result |
|---|---|
| One FIFO | A ping takes 23 ms beside 4 UDP elephants, and 122 ms beside 32 TCP flows |
| 16 by socket, read on demand | 0.3 ms and 568 ms |
| TCP drained into the ToR's fair queue; 15 by destination | 1.2 ms beside TCP and 1.3 beside UDP, but 29.6 to the UDP elephants' own destination, against 1.6 before |
| The same, with a queue for ICMP, and the protocol in the hash | 1.3 ms there too. But a slow destination pauses UDP for one in 13 other hosts, which it had never done |
| **The same, and a destination with no frame left takes the shortest queue** | A slow destination has one queue, and pauses none of 26 others |
| The same for each flow instead of each destination | [Lost](bugs/udp-flows-share-shaper-queue.md) |

- **Counts by group, not tickets.** The first idea was to remember the position of a group's last frame in its queue. But two processors can enter a FIFO in another order than they counted, so that would reorder.
  Equal counts of a group's entered and taken frames are exact, and one compare-and-exchange changes its queue only if nobody has added a frame.
- **A frame counts as taken when it leaves the ToR's queue,** not the device's. Otherwise a blocked destination would look empty, move on, and fill the backlog of every queue in turn.
- **The program needs no address plan,** only the host's address. So it suits any network and prefixes, and `apply` never changes it.
- **Forwarded packets have no socket.** Stopping their queue would only turn the ToR's drops from the largest flow into the kernel's from all flows, so that queue is always read.
- **TCP needs ECN now.** The shaper had bounded each flow by TCP's small queues. Without it, CUBIC without ECN would fill the ToR's queue, so the routes of `netns add` have `features ecn`.
- **A user's device is not paused.** Its qdisc is the user's, and a backlog in the usual `fq_codel` would be dropped or have its fragments spread.

## Fragments
Linux discards a datagram if over 64 other fragments come between two of its own, and nothing counts that.

1. The fragments for a destination leave the ToR's queue in the order in which they joined it. That replaced the joining and splitting of flows, and the weights.
2. Several device queues can have fragments for one host. Once 24 have passed an incomplete datagram, the others' are not read until its next comes.
3. The first version stopped there, on the argument that a real link keeps the host's order too. It lost none of 48,000 datagrams of 60 KB. But in a starved virtual machine it lost 1 of 32, and 0.4.0 none. The likely cause, not traced,
   is a thread that lost its processor within a datagram, which the old wait for last fragments had repaired. So a flow's fragments are held until it has no incomplete datagram. The old wait had known issues because its
   exceptions let whole datagrams pass half-sent ones. Now a fragment that leaves early takes all held ones of its destination along, in the order of reading, and a property test finds no datagram spread further than its host did.

## Linux before 7.2
| Option | Outcome |
|---|---|
| Keep the shaper | Not chosen: its rules and known issues would have stayed for most machines |
| A `tbf` for each queue | Two destinations together get twice the link's rate, and lose what 0.4.0 did not |
| One `htb` over all queues but TCP's | Not built. By arithmetic, either TCP or UDP starves, since the shaper cannot know TCP's share |
| macvtap | A second kind of device, whose writes reordered TCP |
| **A `tbf` for each queue, which the ToR throttles to 1/64 while that queue has its backlog** | A pause frame by rtnetlink. A ring of 16,384 is the headroom for the RTNL lock, and for a dead ToR |

A bucket sleeps until its next packet is due, and a new rate does not wake it. That is why the throttle is not a full stop. [Credits](tap-credits.md) have since replaced it.

## Exact reads and writes
With another process holding the descriptor, 2,000 kills of a minimal worker lost or repeated:

| Read | Frames | Write | Frames |
|---|---|---|---|
| Commit after the call | 1,058 | Commit after the call | 1,997 |
| **A marker in shared memory that the kernel overwrites** | 0 | **The device's `rx_packets`** | 0 |
| | | An io_uring completion | 0 |

The size of an interrupted read ends with the process. It was first taken from the IP header, which completed a raw frame that is shorter than its header says with older bytes of the buffer.
A pattern in the buffer cannot be exact, since a frame can end with the same byte, and a filter that drops such frames would hide them from captures. The device's `tx_packets` and `tx_bytes` have
the fact, so the commit keeps their expected values. If the device is gone, or another process has read from it, that one read counts as `input_lost`.

The segmenter used to work in place. It now builds each frame in its slot, with the same one copy, so a start can resume at any frame.

## Counting
A first design dropped the eBPF counter, 450 lines. But a backlog that the host discards was then in no counter, and the death of ToR and holder together left 25 to 38 frames uncounted. The counter stays, with two counts.
The steering program, or a single-queue device's filter, counts what enters a queue, behind the host's own filters. The egress hook's count matters only for the time in which no process had the device open.

libbpf replaced the hand-written `bpf` calls and `clsact` requests. Debian 12 has no static libmnl, so the 50 lines of rtnetlink stay.

## Results
Two racks at 100 Mbit/s, with blocking UDP senders. Nothing was reordered or repeated.

| Datagrams lost | Before | Now |
|---|---|---|
| 30 ToR kills, of 120,000 | 17,290 to 28,851 | 0 |
| The same at 10 Gbit/s, of 2 million | 1,555,785 | 0 |
| A ToR paused for 2 s, of 25,000 | 13,097 to 13,188 | 0 |
| Three senders to one host, of 60,000 | 25,908 | 0 |
| 60 KB datagrams of 32 sockets at 10 Gbit/s, of 9,600 | 9,562 | 0 |
| The launcher and a ToR killed together, of 15,000 | 618 to 639 | 0 |

In one run of the second row, at a load average of 110, the receivers gave up after 1.5 s without a datagram, and no loss was counted. A start then took the RTNL lock about 12 times for each port, and other programs held it
for up to 0.34 s in later runs. A start now takes it three times, and all six rows then lost nothing in three runs in a row.

| One run, or three alternating | Before | Now |
|---|---|---|
| Median ping beside 32 TCP flows; 128; ms | 1.1; 1.1 | 1.2; 1.2 |
| Median TCP echo beside them, ms | 1.4; 1.6 | 1.6; 1.5 |
| Median ping beside 4 UDP elephants: to another host; to their destination, ms | 1.2; 1.4 | 1.1; 1.3 |
| Median of a small UDP flow to their destination, ms | 26 | 30 |
| `tcp_throughput.py`, Gbit/s | 5.9 to 6.2 | 5.4 to 6.0 |
| `tap_forwarding.py`, Gbit/s | 4.9 to 8.0 | 4.1 to 7.5 |

It is not faster. The port's reads, writes and checksums are 13% of the first benchmark's CPU time in 0.4.0. All but the small UDP flow were measured before destinations changed queues and fragments were held.

Linux 6.1 ran under QEMU's software emulation, on busy cores, with receivers that waited five times as long. Its ToRs cannot carry 100 Mbit/s there, so the runs show losses and no speed.

| Datagrams lost on Linux 6.1 | Before, one run | Now, each run |
|---|---|---|
| 6 kills at 2 Mbit/s, of 3,000 | 2,892 | 0 |
| 30 kills, of 120,000 | 75,043 | 0, 0 |
| A pause, of 25,000 | 17,076 | 4,936 (counted), 0 |
| Three senders to one host, of 60,000 | 29,580 | 0, 0 |
| The launcher and a ToR, of 15,000 | 1,292 | 0, 0 |
| 60 KB datagrams at 10 Gbit/s, of 9,600 | 9,600 | 9,220 (counted) |
| 30 kills at 10 Gbit/s, of 2 million | Not run | Nearly all: the rings overflowed, and the receivers gave up |

At 10 Gbit/s, even a throttled queue is faster than an emulated ToR.

Release 0.5.0 was run the same way. Every loss was counted exactly, as `tap_kernel_drop`, and nothing was reordered or repeated.

| Datagrams lost on Linux 6.1 | 4 vCPUs, three runs | 2 vCPUs, two runs |
|---|---|---|
| 30 kills, of 120,000 | 0, 0, 0 | 0, 6,618 |
| A pause, of 25,000 | 0, 3,767, 0 | 0, 0 |
| Three senders to one host; the launcher and a ToR | 0 in each | 0 in each |
| 60 KB datagrams at 10 Gbit/s, of 9,600 | 8,764, 8,663, 8,710 | 8,698, 8,773 |
| 30 kills at 10 Gbit/s, of 2 million | 1.49, 1.48, 1.56 million | Not run |
| Stream clients through 340 kills, of 66,912 | Not run | 0 in one run, and no connection closed |

## Limits
- **A bridge that stops forwarding within a write.** The write succeeds, the bridge counts no discard, and Linux has no write that depends on the state. So the ToR cannot know whether the frames arrived: repeating them could deliver
  them twice. They have reached the host's device, as with a firewall rule, and count as `unread`.
- **A host that spreads the datagrams of one socket** by over 64 fragments loses them, as on any link.
