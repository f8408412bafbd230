# The switch process's event loop and sockets

## Problem

A datagram costs about 12 µs and a timer wake-up 20 to 40 µs, while a packet inside a datagram costs well under one.
The process around the core must therefore wake rarely and make few system calls, and still never let a slow
host or control client delay a probe.

## Decisions

`adaptive-batching.md` has since replaced the order of the two waits and the wait for the link delay.

| Question | Options | Choice and reason |
|---|---|---|
| Readiness | epoll; ppoll | ppoll. A shaped host port pauses and resumes in most batches, which would cost two `epoll_ctl` calls each time, and epoll runs a callback in the sender for every datagram. A switch has about 20 descriptors. Reasoned, not measured |
| Order of the two waits | Always sleep out `batch_interval`, then wait for input; always the reverse; guess | Guess from the previous batch. The first order wakes an idle switch twice per batch, and the second a busy one |
| Clock and poll | Poll, then read the clock; the reverse | The clock first. Otherwise a stall between the two hides datagrams from a batch that then judges its neighbors by the later time |
| An idle switch gets a datagram | Run a batch at once; first let the link delay pass | Wait. The immediate batch only filled the delay line, and the next had to wait a whole interval, so every idle hop took `batch_interval` instead of 100 µs |
| Receive buffer under the stock 208 KB limit | One socket; a UDP port per link; an `SO_REUSEPORT` group steered by the port index | The group, with as few sockets as hold one dead interval. It keeps one endpoint per switch and each link's order. The first socket is bound before the option is set, so a second fabric on the same port still fails. A unit test holds 1.8 MB this way |
| A second client on a stream port | Leave it in the backlog; let it take over | It takes over. A client that reconnects without closing, or whose old descriptor leaked into a child, would otherwise wait forever |
| Input per stream port per batch | 16 reads of up to 256 KB; 256 KB or two intervals of the link rate | The second. With the first, a long batch earned the next one more input, until batches of 100 ms outlasted the dead interval. A saturated ingress ToR moved 0.20 million 1,400-byte packets a second with 16 reads and 0.40 million with one (one run each) |
| Which ports are TAP ports | Only those in the topology file; any, at run time | Any. A file in the run directory records each device, so a restarted ToR finds it in its namespace and `suvi down` can delete it |
| TAP offloads | None; `IFF_VNET_HDR` with segmentation in the ToR | None. The kernel then completes checksums, and the plain path already beats vde_switch. Offloads would save most of the per-packet system calls, and are the next step for faster TAP hosts |
| Decoding a link capture | In the switch; in the client | In the client, with the switch's own record reader. The switch only appends bytes to a bounded buffer |

## Tried without a result

A shorter scheduler slice (`sched_setattr`, 100 and 500 µs) should let a switch preempt batch jobs. Three idle fabrics side by
side had the same p99 lateness, 0.18 ms, but the machine had idle cores at the time, so the question is open.

## Two wrong assumptions about socket buffers

Both show only under the stock 208 KB limits, and each has a unit test that failed before its fix.

| Assumption | What Linux does | Fix |
|---|---|---|
| A socket holds as many bytes as `SO_RCVBUF` reports | The reported size is doubled for overhead. One socket that reported 426 KB lost part of 371 KB of 1,472-byte datagrams | Count sockets by half the reported size |
| A datagram leaves the send buffer at once | It stays charged while it waits for ARP. With five unanswered addresses, the next datagram to a live neighbor was refused | One sending socket for each link, if any neighbor is on another machine. The steering program never selects the extra ones, so they are not polled |

## What a receive buffer holds

The number of sockets depends on how much payload fits the size that the kernel grants. Filling a stock
buffer (425,984 bytes granted) on loopback, under Linux 7.3:

| Datagram, bytes | 200 | 1,472 | 1,472 with GRO, 4 to 40 joined | 2,000 | 4,000 | 8,972 | 15,000 | 60,000 |
|---|---|---|---|---|---|---|---|---|
| Payload share | 16% | 64% | 87-97% | 46% | 47% | 53% | 88% | 99% |

Two thirds for every link was too optimistic between 2 and 12 KB, which is one batch of a fast link or a
jumbo frame. A link now counts with two thirds only if its datagrams reach 12 KB, and otherwise with the
half that socket(7) suggests. A network card that takes a page for each frame charges more still; that was
not measured. An overflow costs a retransmission and nothing else.
