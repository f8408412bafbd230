# Host ports that outlive their ToR

## Problem
Custody kept every accepted packet through a crash, but the crash still closed the ToR's descriptors. A stream client lost the frames in its
socket, which no counter could have, and QEMU 7.2 never connected again. A TAP device lost its carrier: 30 ToR kills cost two blocking UDP senders
17,290 to 28,851 of 120,000 datagrams at 100 Mbit/s, and 1,555,785 of 2 million at 10 Gbit/s. A descriptor stays open while any process has it,
so the cause goes if another process does.

## Who keeps the descriptors
| Option | Outcome |
|---|---|
| The launcher | A prototype for TAP ports lost nothing in the kills above. With the launcher and the ToR dead together it lost about 11,500 of 15,000 datagrams, against 618 to 639 before, and a paused launcher blocked each start. One table would also need 65,536 descriptors for 32,768 stream hosts, and 557,056 for TAP hosts |
| The queue of a socket pair, of which a holder keeps one end | Not built. No holder would have to run. But `RLIMIT_NOFILE` bounds the descriptors that all of a user's sockets have in their queues, so a fabric without root would make `SCM_RIGHTS` fail in that user's other programs |
| A process that shares the ToR's table (`CLONE_FILES`) | Not built. A connection would be held from the instant of `accept`. But the table also has the UDP ports and the lock, so a paused holder would make a dead ToR look alive, and keep its successor from starting |
| Two processes for each ToR | Not built. No limit problem, but 512 more processes for `reference` |
| Groups of racks that fit the limit | Not built. A rack may need over 2,000 descriptors, and `apply` changes racks, so the groups would have to be tiny or to move |
| **Two processes, with one thread and one descriptor table for each ToR** | Chosen. `RLIMIT_NOFILE` bounds each table, not the process, so what a ToR can open, a holder can keep. `close_range` makes the table, because containers' usual seccomp filters refuse `unshare` |

The holders start each other, the launcher starts both, a new holder copies from the other one, and a running ToR sends everything again.
So a port is lost only if three processes are dead together.

## No waiting, and no versions
The ToR sends a descriptor and goes on. A descriptor in a holder's receive queue stays open even if the holder is paused and the sender dies, so
"held" is "`sendmsg` has returned". The ToR accepts a connection only while a queue has space, and after 1 s without space goes on unheld.

A first design had a version number, to find the holder that is up to date. It needed an answer for "neither is", and discarding everything
would have let one port's reconnections cost the other ports their connections. Instead, ids ascend, and the trusted state has each port's
first valid id and the id of the connection that is being read. An outdated copy is then harmless, and a start takes the union of both answers.

A start sends SIGCONT to both holders and kills one that does not answer. Going on beside it would attach a second set of queues to a device.

**Wrong guess:** restarting a holder at once. A test that kills a fabric's processes one by one then left the two restarting each other. They now wait 0.2 s.

## Writes
A frame that is partly written when the ToR dies must be finished by the next process, which does not have it: egress copies are not stored.

| Option | Outcome |
|---|---|
| Store the rest of the frame after the write | A kill between the write and the store leaves a stream that can never be framed again |
| Store each write before it | A second copy of every byte |
| Wait for the ingress ToR to send the packet again | It may have given the packet up |
| **Never end a write within a frame** | Chosen. `unix_stream_sendmsg` queues buffers of over 35 KB, or half the send buffer, whole or not at all. Of 80,000 writes of up to 32,000 bytes to a reader of random amounts, none was partial, on Linux 6.1 and 7.3 |

The price is more calls. Writing 154 frames of 1,518 bytes to a socket pair took, in ns for each frame (medians, three runs on a busy virtual machine):

| Write size | ns |
|---|---|
| One write, which can end within a frame | 125 to 144 |
| At most 32 KB, the first choice | 200 to 227 |
| The same in one `sendmmsg` | 193 to 214 |
| **At most 34 KB** | 154 to 198 |
| The same in one `sendmmsg`, which would swallow the `ECONNRESET` that counts unread frames | 135 to 155 |

So the calls were not the main cost. By the kernel's source, a buffer just under 32 KB takes 7 pages in three allocations, and a larger one 8 in one.

This also deleted the handover's transfer of a partly written frame, so both kinds of start restore a port with the same code. No manual page promises
the kernel's behavior, so the port checks each result, and closes the connection rather than continue a damaged stream.

## Reads
The start of an incomplete frame was moved within the read buffer, with the commit cleared, because a kill ended the connection anyway. It now goes
through the input file. The commit also has the stream's position after the stored input: the bytes to the next length, or the one to three bytes of a
length. So a wipe or a damaged file costs counted frames, and no longer the connection.

The core used to forget a stream host's MAC address at a crash. With the connection kept, a guest under backpressure could not answer ARP, and would have got
broadcasts, whose TCP Linux ignores. The address stays if the core had been told of that connection.

## What a client sees
| Its ToR is | Chosen | Instead of |
|---|---|---|
| Dead beyond `hold_timeout` | Its writes block, and the frames are forwarded after the start, as after a pause of that length | Closing the connection, which would lose frames uncounted and end QEMU's link for good |
| Wiped | The same; what the files had is counted | The same |

`apply` refuses to remove a dead ToR's host whose socket has frames, which it counts with `MSG_PEEK`.

## Accepting
A ToR that was killed between `accept` and `sendmsg` closed that connection, and the frames that its client had written were in no counter: 2 of 185 kills at 450 connections a second.
Some process must call `accept`, and it can be killed before it has shared the result. But it need not be one that faults and commands aim at.

| Option | Outcome |
|---|---|
| A holder accepts | Not built. It moves the window to the death of a holder, and each connection waits for one that may be paused |
| A child that shares the ToR's descriptor table | Not built. The table owns the ToR's POSIX lock, so a dead ToR would look alive until the child has run |
| **A child with a copy of the table** | Chosen. It passes the connection to the ToR and both holders, and exits. A start waits for it by an `flock` that the child inherits, because the copy has the UDP ports |

The ToR waits for the child, so each connection costs its event loop two task switches. If a limit prevents the child, the ToR accepts by itself.

## What remains
A signal that kills the child too, as for the whole process group or for a lack of memory, can still close the connection. So can the ToR's death while both holders' queues are full.

## Measurements
On four cores of a virtual machine that other work kept saturated, with Linux 7.3.

| `bench/tor_crashes.py` on `small`, 70% load | ToR kills | Holder kills | Packets received | Lost | Connections closed |
|---|---|---|---|---|---|
| 0.4.0, 20 Mbit/s, 20 s, two runs | 602; 544 | | 1.43 million | 99,241; 92,916 | |
| With holders, the same | 446; 462 | | 1.53 million | 0 | |
| 0.4.0, 100 Mbit/s, 15 s | 276 | | 5.7 million | 26,558 | 1,012 |
| With holders, the same | 236 | | 5.7 million | 0 | 0 |
| With holders, 100 Mbit/s, 80 s | 1,330 | 76 | 30.7 million | 0 | 0 |
| With holders, 20 Mbit/s, 130 s | 2,912, of which 934 during a start | 126 | 10.0 million | 0 | 0 |

What was lost now waits. Every ToR dies about once a second there, and the fabric then carries less than the offered load, so the hosts' backlog grows: the median delay in the 20 s runs
rose from 0.5 and 0.7 s to 2.6 and 2.0 s, and was 32 s in the last run.

TAP hosts with blocking UDP senders lost nothing in three runs each: of 120,000 datagrams in 30 kills, of 2 million in 30 kills at 10 Gbit/s, and of 15,000 with the launcher and the ToR killed together.

| Cost | Result |
|---|---|
| `suvi fault restart` of a ToR with 16 hosts, median of 40, three alternating runs | 27.5 to 33.6 ms before; 25.2 to 35.6 ms with the request to the holders |
| `suvi up` of 12 switches | 0.64 to 0.68 s before; 0.67 to 0.70 s |
| 32,768 stream hosts on 256 ToRs, under `ulimit -n 1024` | Each holder has 257 threads and 17 MB of private memory. A new one has copied all ports within 1.6 s |
