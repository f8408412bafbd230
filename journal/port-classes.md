# Traffic classes at host ports

## Problem
The ToR pauses a host by not reading a queue. A TAP host had one device queue for TCP and one for each destination of other protocols, and a stream host one connection. So a full bulk class stopped the training traffic
behind it, whatever the fabric did. Two requirements make that harder than a queue for each DSCP: the topology alone can classify, by hosts and ports, and a flow that changes its class must stay in order.

Figures are of real processes on four cores of a shared virtual machine with Linux 7.3.

## How many queues
| Option | Queues | Outcome |
|---|---|---|
| A copy of all queues for each class | 61 | Not built. A rack of 16 hosts would need 2,000 descriptors for a handover |
| Divide the 16 | 16 | Not built. Each class needs two, so unmarked UDP would fall from 13 destinations to 8 |
| A fixed part of more queues | 32 | Not built. Marked storage would get 5 |
| **One for each class's TCP, one for its other traffic, and 14 that any class takes while they are empty** | 24 | Any class can have 15 paused destinations |

| 32 namespaces on 4 ToRs, three alternating runs | 16 queues | 24 queues |
|---|---|---|
| `netns add`, s | 0.55 to 0.56 | 0.64 to 1.03 |
| A ToR's restart after a kill; its handover, s | 0.10 to 0.14; 0.24 to 0.26 | 0.14 to 0.18; 0.27 to 0.28 |
| A ToR's descriptors | 183 | 248 |
| `down`, s | 3.9 to 4.6 | 4.4 to 5.2 |

**Wrong guess:** that the queues make `down` slow. Its time is the RCU grace periods of three tcx attachments for each host.

**Wrong guess:** that more queues only need a lower count of fragments that may overtake a datagram. With a count of 20, the 23 awaited queues overtook one datagram in turns, by 510 fragments. The count must be at least that of the queues.

## Order
| Option | Outcome |
|---|---|
| Steer by class alone, and let the ToR restore the order | The ToR cannot see a flow's earlier packet in a queue that it has paused |
| One class at a time for each destination and protocol | Bulk and training between the same two hosts are the common case |
| Let the ToR teach the kernel each flow's class | A new flow's first packet would wait in the full class |
| An eBPF hash map of flows | The ToR would need a system call for each read, and an LRU map evicts live entries when other processors hold its free ones |
| **A slot for each hash of a flow, which changes its class only when the ToR has read all its frames** | The same counts as a [group's choice of queue](pausable-ports.md#which-queue) |

The ToR classifies each frame again, and gives a flow the class of its next frame. So a slot decides only which pause applies, and a collision costs nothing while no class is paused. Beside n blocked sockets, a flow collides in n of 4,096 cases.
A tag and a second table would make that about n²/2,000,000, but a flow would then have two places, which two processors must agree on. TCP has its own slots, because its queues are nearly always empty.

A later fragment has no ports. It normally goes by its own class, which equals that of its first, since no rule sees a fragment's ports. Only if the first had to stay in another class does the program note the datagram, in a table of 32 that it
searches whole. A table indexed by the IP identification would have reordered about one such datagram in 1,000 for each further sending thread.

`TapSteeringTest` runs the program in the kernel, with eight senders that stop within datagrams, and reads the queues in random order.

## The classifier
The ToR compiles the topology's rules to eBPF, and replaces a device's program when their hash differs from the one in its map. The code has no branch: a range is two subtractions and a sign bit. So the verifier's time is linear, and the largest plan loads.
Linux 6.1 loaded the same program, and passed five of the system tests of classes under QEMU's software emulation.

## Stream hosts
| How the ToR learns a connection's class | Outcome |
|---|---|
| A listener for each class | Four times the listeners, in the ToR and both holders, for every host |
| A first message | A new connection replaces the old one at the accept, and a client that only receives sends nothing |
| A descriptor that is passed on the main connection | A kill between the read and the holders' copy loses it |
| **The address that the client binds** | Known at the accept, and `getpeername` repeats it after any crash, so the holders store nothing more |

The further connections only send. The ToR's egress already orders by class, and one output keeps one exact write.

The core commits a frame by the port's one count of frames. So only one connection's input is *active* at a time, and the others' commits have their own count. A change costs two commits of 100 bytes.

## Not solved
A small UDP flow still waits behind the elephants of [its own class and destination](bugs/udp-flows-share-shaper-queue.md). The flow slots would permit a queue for sparse flows, but an elephant must leave that queue, and can do so only when it is empty there.
A sender that is faster than the ToR's reads never is.

## Results
Seven hosts send CS1 and one AF41 to a host link of 50 Mbit/s: AF41 got 6.0 Mbit/s before, and now 45.5.

Ceph 16 with 8 OSDs, etcd and a 4 MiB OpenMPI all-reduce shared hosts on 12 switches at 100 Mbit/s, while an OSD was rebuilt. These figures include the classes of links and ToRs.

| Median step, s | No rebuild | Rebuild |
|---|---|---|
| Unmarked | 0.61 | 4.88 |
| Ceph CS1, MPI AF41, etcd CS6 | 0.61 | 0.58 |
| Unmarked, with the topology's rules for their ports; two rebuilds | 0.59 | 0.58, 0.58 |
| One Linux router with HTB by DSCP, in an earlier measurement | 0.67 | 0.70 |

The rebuild gets what the job leaves of the host's link, which was 98% full: Ceph reported 1.4 MB/s instead of 10.8.

That run also found that `tc qdisc replace root handle 7:` failed in a host, because the device's own qdiscs had the handles from 1: on. They now begin at 5500:.
