# Checking from outside

The simulator's hosts and network are ideal in ways that Linux is not, and `suvi run` shares assumptions with the switch. So
`tests/independent/` is written from the manual alone. This file has what it found, and its earlier results.

## Release 0.5.0: `415dadfc` to `b5f68716`

A model that wrote none of the code followed the manual from a clean clone, and then checked the promises with its own hosts. Its scripts are not in the repository.
It ran on 5 cores of a machine with a load average of 80 to 300, on Linux 7.3. Its machines are namespaces on a bridge, with a key and an MTU of 1,500.

The demo, the README's experiment, namespaces, a gateway host, classes and every procedure for machines worked as written. The manual lacked some first steps and definitions, and half of the rule for `balance`.

Stream hosts and namespaces send each other UDP over IPv4 and IPv6, in fixed and changing classes, with GSO and in datagrams of up to 60,000 bytes. The namespaces also send TCP. Each datagram is recorded at both ends, and each byte verified.
Links have 1 Mbit/s to 10 Gbit/s, though the cores carry only about 2 Gbit/s in all. The faults are kills, pauses, wipes, cuts, loss and delay; machines that crash, pause, lose their carrier or MTU,
are throttled, partitioned or replaced, or return empty; and `restart`, `drain` and `apply` beside those. Before the last battery there were 227 runs, with 170 million datagrams and 7,886 faults and commands.

The last battery, on `b5f68716`, has 28 scenarios, 18,055,158 datagrams and TCP messages, and 559 faults and commands:

| Promise | Result | Evidence |
|---|---|---|
| In order, once and unchanged | Held | 24 runs, among them fast links, overload, several machines, moved switches, random settings and a ring |
| No loss; losses only within the exceptions | Held | 19 runs, with outages of up to 4.3 s; 5 with wipes, long outages or lost machines |
| Accounting; no hang | Held | All 24. Where machines lost their counters, only the sum of `accepted` is checked |
| The same on `reference`, at 1 Mbit/s | Held | 1,497,533 datagrams, 23 faults |
| Failover; a dead rack delays no others | Held | 4 faults; 0.5 periods. The period is 50 ms, and no neighbor is watched |
| Balance | Held | One case: uplinks of 8 and 20 Mbit/s both carry 60% |
| Priority and minimum share | Held | A stream host and a namespace |
| Runs keep each header field | Held | Packets of one flow whose other fields vary |
| Fallback | Held | By two scenarios of `tests/independent` |
| No loop | Held | By Suvi's own checker, with every packet sampled |

The checker finds one injected loss, duplicate, swap or changed packet in a record. It also fails with `unsafe_disable_ordering`, and after a wipe that it is not told of.

Not exercised: separate machines, delay or reordering in the underlay, herding, 4 million flows, QEMU, containers, memory limits, killed holders, moved prefixes, older kernels and users other than root.

| Finding | Outcome |
|---|---|
| As `apply` changed the class rules, the last fragments of a TAP host's datagram overtook the first, and once a whole datagram another. It showed once among the random faults, and then in 8 of 13 runs of repeated `apply`; never without fragments | Fixed in `5ab84851`: 0 of 9 runs |
| After a real partition of over `hold_timeout`, `suvi report` failed `order` and `accounting` | Fixed in `40b03f10`: both are `not_exercised` |
| The README's experiment printed that `balance` passed with 0 windows judged | Reworded in `8facbc01` |
| On one overloaded core, a UDP flow of a TAP host gets nothing for seconds: 4.8 to 7.5 s with fragments in several classes, 3.0 s in one class, and 2.3 s without fragments. Stream hosts see 0.1 s. With the hosts on that core too, it was about 9 s | Open. A slow reader explains only the last figure |
| Kills of a ToR left a host's class counters off by up to 34 packets; the totals were exact | The manual now says so. The check allows 256 for each kill |

The check did not find the loss of IPv4 datagrams across classes and restarts that was then a known issue, although it sends such traffic. Its own mistakes:

- It took ECN marks for changed packets, and merged TCP segments of under 8 bytes, which Linux splits differently, for lost ones.
- A packet socket received loopback traffic before it was bound, which looked like duplicates.
- It allowed no loss at `netns delete`. The rest of a run is lost then, as the manual says, and `unread` counted it.
- A flow that changes its class every three packets waits a round trip each time. Its delays of over 10 s first looked like stalls.

### The TAP flow's gap does not show in virtual time

The simulator has no TAP device. A trial called `SetHostCoalescing` for one of two senders in each of four racks, which makes the core treat that port as a TAP port. Each sender had 4 or 8 flows of unfragmented packets, in one class or three, and
all switches shared one virtual core. About 40 combinations of rate, packet size, probe period, batch interval and duty cycle ran for up to 4 s each, with one seed. **Simulated,** the longest time without an arrival of a flow, in s:

| Host links | Switches | Stream senders | TAP senders |
|---|---|---|---|
| 1 to 10 Gbit/s | Saturate the core | Up to 0.11 | Up to 0.32 |
| 100 Mbit/s, three classes | Run one batch every 40 ms | 0.23 | The whole run of 4 |
| 100 Gbit/s, with the same load | The same | 0.14 | 0.14 |
| 100 Gbit/s | Saturate the core, or run every 40 or 100 ms | Up to 0.38 | The same to within 0.02 |

The second row looked like the symptom, but is an artifact. A real TAP port dates its queued frames, and so needs a lookahead of only 100 µs. The simulator dates each frame at its read, so each batch takes only 100 µs of the link's traffic,
and the lowest class rarely gets a turn. Where that lookahead exceeds the socket's buffer, the difference disappears. That simulated cause is not shown to be the real one, so the issue still has no expected failure.
Fragments were not tried. The device's queues and the senders' socket buffers are not modeled.

## Port holders, pausable TAP ports and heartbeats: `4e8e7e5d` to `be468116`

A check written from the manual alone, by a model that wrote none of this code. It ran on 4 cores of a machine with a load average of 75 to 160, on Linux 7.3.
Its scripts are not in the repository. Most runs have 12 switches, 8 stream hosts and 8 namespaces, on one machine or on four (namespaces on a bridge, with a key).
The namespaces send TCP, and UDP of up to 20,000 bytes from blocking, non-blocking, short-lived and GSO sockets. The hosts record each packet and verify each byte.

The random faults may lose nothing:

- Kills and pauses of switches, of one or both holders, of the launcher and the supervisor; kills during `restart`; wipes of transit switches; cuts.
- `restart`, `drain`, and `apply` of rates, spines and links, also interrupted, and in any order of machines.
- Machines that are frozen, partitioned, throttled or without a carrier for a few seconds, and machines of spines that return empty.

| Commit | Runs | Faults and commands | Packets | Lost, reordered, duplicated or changed |
|---|---|---|---|---|
| `4e8e7e5d` | 15 | 160 | 12,993,983 | 0 |
| `8bd68f69` | 3 | 17 | 827,039 | 0 |
| `80132ff8` | 3 | 51 | 1,120,782 | 0 |
| `1bbde365` | 5 | 58 | 5,230,485 | 0 |
| `afbdc288` | 5 | 62 | 5,011,437 | 0 |
| `be468116` | 3 | 25 | 3,373,783 | 0 |

In each run, `accepted`, `confirmed` and `delivered` are equal, no receiver's TCP saw a segment out of order, no connection closed, and no process or namespace remained.
In runs without TCP, `delivered` also equals the hosts' own count. The check can fail: with TAP hosts that overload the cores, 0.4.0 loses 1,048,819 of 2,891,967 datagrams, and `1bbde365` none of 1,701,220.

| Further check | Commit | Result |
|---|---|---|
| 24 stream hosts on 7 machines that crash, pause, and are partitioned | `be468116` | 441,412 packets, 24 faults, no loss |
| The same with long partitions, and machines of ToRs that return empty | `be468116` | 429,068 packets, 18 faults. All 12,806 losses are within the exceptions |
| Nine wipes of ToRs with TAP hosts | `afbdc288` | Sent is `accepted` + `input_lost`, and received is `delivered`, exactly |
| A prefix moves away from a disconnected host, between kills | `afbdc288` | 8 moves, 45,335 packets, no loss or reordering |
| `suvi run` with three unscheduled faults | `8bd68f69`, `afbdc288` | 49 runs, no verdict fails |
| `suvi simulate` with random faults, from 1 Mbit/s to 100 Gbit/s (simulated) | `80132ff8` | 532 runs, no verdict fails |
| Ten scenarios of `tests/independent`, among them failover, fallback and balance | `afbdc288` | All pass |
| Results, options and JSON fields of 0.4.0 | `4e8e7e5d` | The same verdicts and figures; no option or field is gone. Links between the two releases stay down |

Not exercised: separate machines, traffic on `reference`, older kernels, user namespaces, cgroup limits, QEMU, and delay or reordering in the underlay.

| Finding | 0.4.0 | Outcome |
|---|---|---|
| With all switches dead, `up` replaced the fabric and deleted 50 frames that hosts had written to the holders' ports | A stream client's write fails | Fixed in `0365ecb1`: `up` refuses |
| Beside a running fabric of 0.4.0, `down` stopped nothing and succeeded | | Fixed in `8bd68f69` |
| A `taps` device that an earlier fabric had left made every later `up` fail | Starts | Fixed in `a78d7ddc` |
| With about 450 new connections a second, 2 of 185 kills lost 3 frames each, in no counter | Not measured | The stated exception for a connection that is being accepted explains that rate; the instant of the kills was not observed |
| A host sets its device down and up beside a dead ToR, and its UDP is reordered | The same | The device loses its permanent neighbor entry, and Linux reorders while ARP resolves. With the entry restored by hand, nothing is reordered |
| `down` with 129 namespaces took 20 s | 8 s | Each namespace now costs [three RCU grace periods](rails.md#why-down-is-slower) instead of one |

Two results came from the check itself:

- One run on `afbdc288` had 703 losses without an exception, all from or to a machine that was being destroyed. The check dated the fault before its `ip link` command, and allowed 0.5 s.
  Under the same load that command took 0.74 s. With the time of the command's return, that seed and another pass.
- Stream hosts saw delays of up to 39 s at 30% load, while the namespaces saw 2 s. The likely cause is the check's client, one thread that starved and so read slowly: in three runs beside busy loops,
  the delay and the ports' `blocked_writes` followed its stalls.

## ToR crashes with stored state

| The documents promise | Checked by |
|---|---|
| A kill and a start within `hold_timeout` lose only unread frames, also during recovery and during `suvi restart` | `kills`, `killed_handovers`, `tor_crashes`, `long_deaths` |
| An incomplete last frame comes again whole; all counters stay exact | The same |
| The supervisor's backoff stays below `hold_timeout`, and SIGKILL never discards the state | `supervised_kills` |
| A wipe or a long death loses only that ToR's packets of that time, and counts them | `tor_crashes`, `wiped_input`, `long_deaths` |
| A truncated, altered, older or foreign file is not trusted, and a second abort discards the state | `damaged_files`, `aborts` |
| On a TAP port, only the write in progress is in doubt | `tap_kills`, with UDP, so not for a coalesced write |
| A full file system is backpressure; state of another boot or format is refused | Not checked from outside |

The old check let every flow of a crashed ToR lose any number of packets. To be strict, the client must know what the ToR had read:

| Option | Verdict |
|---|---|
| The ToR's `accepted` | The switch's opinion of itself, and blind to frames that are read and not yet accepted |
| `ECONNRESET` at the close | Says only whether anything was unread |
| `SIOCOUTQ` | Counts the kernel's buffers, not bytes |
| **The peer's unread bytes from `sock_diag`, every 2 ms** | A lower bound of what was read, and exact after a SIGSTOP. For a TAP port, the device's `tx_packets` is exact |

With `wipe` in place of each `restart`, six of six scenarios fail. So do `kills`, `supervised_kills` and `killed_handovers` on a build without stored state.

| Scenario | Result | Outcome |
|---|---|---|
| `wiped_input` | A wipe lost 14 to 25 frames that were read and not yet accepted, in no counter. `suvi run` takes such frames for unread | Fixed: `input_lost` |
| `tap_kills` | No command showed `in_doubt` | Fixed |
| `tap_kills` | A kill can lose the frame of one TAP read: 2 or 3 in each of three runs of 40 s | Counted as `input_lost`. The check allows one for each kill |
| `tap_kills` | Right after a SIGKILL of a ToR with TAP ports, 6 of 20 `suvi fault restart` failed on its UDP port, and one `suvi down` on its device. By reading, the process loses its lock before the kernel closes those | Fixed: 0 of 20 |

One mistake of the check: 2 frames that a TAP device had sent were neither accepted nor refused. They were probably ARP replies; with ARP off, the sums are exact.

## Findings in version 0.2.0

| Scenario | Result | Mechanism | Outcome |
|---|---|---|---|
| `trickle_reader` | A host that read 4 frames in each `hold_timeout` lost 45,527 of 45,851 packets at 100 Mbit/s; 0.1.0 lost 28,041 of 28,326 | See below | Fixed |
| A handover behind a delay of 1.5 s each way, with `hold_timeout` 5 s | 3,815 packets given up; none at 0.5 s | The successor needs sessions and routes, about 2.5 round trips, and meanwhile has no route | Fixed: such a withdrawal counts as a pending restart |
| `damaged_sealed_links` with the relay starved of CPU time | Round trips of 25 to 44 s, and then the same loss at a handover | The windows do not see a queue in the underlay, and grew to 2 MB. Without a restart, `congested_underlay` loses nothing, with delivery gaps of 39 s | The gaps remain |
| A killed `suvi apply` that removes a plane, and then `apply` of the original file | 16 links stay drained; no loss | The second `apply` takes the first one's drains for the operator's | Fixed |
| `long_pause` passed with no packet missing | With 5 ms probes, packets for a dead rack waited 7 `hold_timeout`s and blocked their senders | A session expires on the driver's clock, but `is_connecting` used the clock without stalls. One stall made the expiry look like a restart, and neighbors repeated that until `restart_timeout` | Fixed: 5.8 s. The scenario now requires the expiry. By reading, a ToR that dies during its handshake still costs the long wait |
| `size_limits` on `medium`, with a starved relay | No drain within 60 s in 2 of 11 runs; round trips stay at 25 s. `small` finds each size within about 3 s | A search hid a second fall of the limit, and the relay cannot carry the small datagrams | [The first is fixed](bugs/lost-datagram-size-stays-in-use.md); the scenario still fails |
| `wire_bound` on 0.1.0 | A packet arrives 1.9 ms too soon | Token buckets allow a burst | Shows that the check can fail |

### A slow reader looked stuck

The first suspect was the handover, because the loss appeared in `handovers`, on a loaded machine that slowed the client's reads. It
needs no fault at all. The egress ToR counted progress when it wrote a frame, but a Unix socket frees space only when the reader
finishes a whole `sendmsg`, up to 32 KB. The simulator's ports free space by the frame, so its test of slow readers passed.

| Option | Verdict |
|---|---|
| `SIOCOUTQ` | Changes in the same steps |
| One frame for each `sendmsg` while blocked | The writes that filled the socket are still large |
| One frame for each `sendmsg`, always | A kernel buffer for each frame on the fast path; not measured |
| **The peer's unread bytes from `sock_diag`, every 50 ms while blocked** | Exact. No loss at 5, 20, 100 and 1,000 Mbit/s. It cannot see a client in another network namespace |
| **For such a client, one write for each frame, and `SIOCOUTQ`** | Exact to a frame, for one system call each. Its cost in throughput was not measured |

### Mistakes of the check itself

- The relay looked for a piece of payload that short runs never send, so "no clear text" was vacuous. The run without a key, which must
  find that piece, showed it.
- At 5 Mbit/s a namespace host sends no large segments. `tap_tcp` therefore sets its own rate, and fails unless it sees some.
- `full_table` failed with 3 of 16 hashed flows on several uplinks. It knew only links that go down, but an overdue neighbor changes the
  usable hops too, and with 5 ms probes on a loaded machine each of 28 captures had such a suspicion. It now judges the first capture
  without one. With 50 ms probes, 9 of 9 runs had such a capture and no split flow.
- The longest delivery gap says nothing where every host has a backlog for a slow reader. The handover scenarios report it for a
  ring of steady flows.

## Results of version 0.1.0

Real processes on commit `7f50da3`, one run each, unless a paragraph says otherwise. Other work shared the machine.

| Fabric on one 32-core virtual machine | Options | Result |
|---|---|---|
| `small`, 20 Mbit/s, on 4 cores | `--seed 1361` | 24 of 24 scenarios pass |
| `reference`, all 832 switches, 5 Mbit/s, on 14 cores | `--seed 1362 --set probe_period=50ms --set batch_interval=25ms` | 24 of 24 scenarios pass |
| `medium`, 20 Mbit/s, sharing **one** core with the client | `--seed 1363 --set probe_period=10ms --set batch_interval=2ms` | **Three of the four scenarios that were run fail**: `transit_faults`, `elephant_faults` and `incast` do not finish draining in 60 s. `reconnections` passes |

Commit `91cac50` has the same three results, with seeds 1341 to 1343.

#### One core

The last row has 27 times the ports for each core at which `auto` chooses those intervals, and its probes alone fill the
core. Backpressure reduces data, not probes, so it does not relieve such a machine. One command takes 2 to 7 s there, so a
short ToR pause can approach `hold_timeout`. Further runs of `transit_faults` waited for the end:

| Commit | Runs | Runs that lost packets | Draining | Longest delivery gap without loss |
|---|---|---|---|---|
| `7f50da3` | 12 | 0 | 83 to 244 s | 186 s |
| `91cac50` | 5 | **1**, for a reason that was not recorded | 58 to 199 s | 138 s |
| `2e779f6` | 2 | **1**: 604 packets, counted as `hold_timeout`, with no ToR fault | 124 and 147 s | 85 s |

`7f50da3` removes one cause of such a loss. Twelve runs are too few to exclude others.

#### Delayed links

With 50 ms probes on `small`, commit `91cac50` passes `delayed_failover` in 10 of 10 runs, and `2e779f6` fails it in 8 of 10. The scenario
covers only a delay that is new. A switch accepts one that stays for 24 periods, and failover then takes that much longer.
This is the last data on a ToR's uplink after its neighbor pauses, by polling `tx_data_packets`; the worst of four pauses, and a lower bound:

| One-way delay | `91cac50` | `2e779f6` |
|---|---|---|
| Grows to 9 periods within 18 | None after the pause | **11.8 periods** |
| Grows to 9 periods within 50 | 9.4 periods | **12.2** |
| Grows to 9 periods within 150 | **10.2** | **11.6** |
| 9 periods, for the last 40 | **11.1** | **12.6** |
| 6 periods, for the last 40 | 7.2 | 9.8 |
| 4 periods, for the last 40 | 6.9 | 7.4 |

Holding data has a cost where that link is on every shortest path: the longest delivery gap in one such run was 4.6 s, against 1.3 s on `2e779f6`.

#### Eight machines

On 8 virtual machines with a 1,500-byte underlay, `small` has 10 Mbit/s links and 10 ms probes,
and 32 hosts offer 7 Mbit/s each. Each pod has its own machine of 4 cores, and each plane of spines one of 2 cores. All five runs
pass on commit `91cac50`, in this order on one fabric.

| Faults | Packets between recorded hosts | Missing | Links checked for failover |
|---|---|---|---|
| 67 random link and transit faults and ToR pauses in 40 s | 1,360,245 | 0 | 162 |
| 50 such faults, of which 7 are crashes of two ToRs | 1,029,831 | 5,189, all of those ToRs | 120 |
| A spine machine and a pod machine frozen, a pod machine cut off, a spine machine cut off one way, for 2.5 s each; a spine machine loses power, and rejoins 6 s later | 1,870,410 | 0 | 36 |
| A pod machine loses power, and rejoins 9 s later | 485,970 | 0 | 8 |
| 40 random faults as in the first row, on a network that loses 1%, reorders 2% and duplicates 1% | 889,547 | 0 | 72 |

The times of the machines' faults are known to 0.1 s, and those two runs use `--clock-error 0.05`, so their failover limit is in
effect 15 to 25 periods.

### Soak

`bench/soak.py --minutes 60` keeps 16 switches under 50% load, with one fault and its repair each
second, and checks each 30 s with `suvi run`. Half of the switches are never restarted. All 112 rounds
pass on commit `91cac50`. The mean resident memory of those switches at the end of each round:

| Minutes | ToR | Aggregation switch | Spine |
|---|---|---|---|
| 0 to 10 | 6.8 to 8.2 MiB | 4.9 to 5.9 MiB | 4.8 to 5.2 MiB |
| 10 to 20 | 7.1 to 9.4 MiB | 5.8 to 6.0 MiB | 5.2 to 5.3 MiB |
| 20 to 30 | 7.0 to 10.8 MiB | 5.9 to 6.3 MiB | 5.2 to 5.4 MiB |
| 30 to 40 | 7.3 to 9.7 MiB | 6.2 to 6.3 MiB | 5.4 to 5.5 MiB |
| 40 to 50 | 7.2 to 9.1 MiB | 6.2 to 6.4 MiB | 5.4 to 5.5 MiB |
| 50 to 60 | 7.6 to 9.2 MiB | 6.4 to 6.6 MiB | 5.4 to 5.7 MiB |

A ToR's memory follows the most recent faults, because a switch returns packet buffers that it has not used for 10 to 20 s.
The lowest values still rise by 0.2 to 0.6 MiB after the first 10 minutes. In shorter runs that growth is in the heap, and comes in steps. The
likely cause is that an emulated link's delay line keeps the buffers of its largest backlog, which is bounded.

## The final code

On 42847985, after the last change to the source:

| Check | Result |
|---|---|
| The battery above, with a new seed | All 28 scenarios hold, with 21.1 million datagrams and TCP messages and 618 faults and commands |
| `bench/soak.py --minutes 30` | 58 rounds, 35.8 million packets, no broken promise; the transit switches keep their 7.1 MB |
| The mutants | 103 of 103 are killed |
| The campaign | [41 of 200,573 seeds](bugs/late-campaign-seeds.md#release-050) fail, none by a loss |
| Debian 12 with systemd, emulated | The package's unit starts, restarts killed switches, and leaves nothing when it stops |
