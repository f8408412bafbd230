# Expiry permits a drop

H is `hold_timeout`, and P the probe period.

## Problem

Until 0.5.0, H without progress ordered a drop. A timeout cannot tell slow from dead, so each loss on a slow machine had added a discount or a margin. Testers still lost packets that a ToR held intact, for destinations that were alive: [after a slow start](bugs/downtime-gives-packets-up.md), and [behind starved switches or for starved hosts](bugs/starvation-gives-packets-up.md). Memory was free in every case. The only reasons to give a packet up are to tell its sender that nobody is there, and to keep the sender's other flows going.

## Decision

| Evidence | Packets are given up |
|---|---|
| A host has had no connection for H | At once, with an ICMP error |
| Each path has a link that is drained, or *closed*: for H it was cut, or no process had the neighbor's socket | The same |
| Each path has such a link, or one that was only silent for H. A connected host has read nothing for H | If the source port is short of space and has another flow; otherwise after 12 H |
| A path has heartbeats or a handshake | Never, as before |
| The source ToR was down | Never |

- **Closed is a fact.** A switch that has not heard a neighbor for 3 P asks the kernel by `sock_diag`, eight times in each H, whether any process has its port. The first version sent an empty datagram from another port instead, which ended the independent check's relay: a proxy between switches knows only their ports. The result is one more grade in the map, and a third path search that runs only while a rack is cut off. It chooses no route, so failover still rests on probes alone.
- **Short of space** means a full hold buffer, or seven eighths of a memory limit. That comes before the port pauses, so the other flows do not wait. Only that port's packets are dropped. The transmitted ones of a channel share one `base`, so they go only if all their ports are short.
- **Another flow** was first a delivery to a host that had not stalled since, among the port's last two. That [failed in both directions](space-behind-a-paused-port.md), and was replaced.

## Options

| Option | Why not |
|---|---|
| One more discount for each find | The cause stays. 44 files already named the timeouts |
| Retain for connected hosts only | Leaves the starved transit switches, which lost the most: 2.7 million of 8.8 million packets |
| Retain for every rack | Needs no new grade, but a killed ToR or a cut rack would give its ICMP errors after a minute |
| Gone, if the silent links are the rack's own | A ToR that gets no CPU time for H looks the same |
| Gone, if the neighbor was not late before its silence | Inference again; it fails on the first long gap |
| Count ICMP errors from other machines | Linux limits them to one a second for each peer, and the heartbeat stream uses those up (by reading). A failed ARP lookup also follows a short carrier loss, which was one of the losses |
| The neighbor's lock file instead of its socket | A killed process releases its locks before it closes its devices, which can wait for the RTNL lock (by reading) |
| Drop whenever the buffer is full | With all aggregation switches starved, every port is full and no drop helps any flow |
| Send the ICMP error at H, and keep the packet | The sender would be told of a loss that has not happened |

## Results

Real processes: `small` with P = 20 ms and H = 2 s had a CPU quota for 43 s, in which one aggregation switch and one ToR were killed under the supervisor. One run each.

| Share of one core | 1% | 2% | 3% | 5% | 10% | 1%, with 0.5.0 |
|---|---|---|---|---|---|---|
| Packets lost | 0 of 12,239 | 0 of 20,382 | 0 of 30,105 | 0 of 43,686 | 0 of 57,598 | 79 of 10,321 |

Simulated: 70,000 seeds of `suvi campaign --variant starvation`, from 1,000,000, 2,000,000 and 3,000,000, lost no packet outside the rule. Four missed a deadline.
In 1001990 and 1015220 an unaffected flow waited 12 to 13 P; 0.5.0 fails that check in the same seeds of `default`. 1026328 (class isolation, without a fault) and 1031815 (a route after lasting faults) are not traced.

## Cost

- A machine that is destroyed, stopped or partitioned is silent, so its packets wait 12 H, and a `run` that sends to it ends that much later. Replacing it does not wait: that needs only removed links.
- Packets can arrive a minute late, or after any downtime of their source ToR.

## Wrong guesses

- I deleted the ARP margin of a link's removal as needless. Two tests of carrier losses then ended sessions, and a removed link is also the evidence on which `apply` replaces a machine. It stays, and the hold buffer now covers it.
- The discount of a ToR's own stalls stays too. Without it, a machine that is suspended for over 12 H would drop everything as it resumes.
- Restored packets had no acceptance time, which compared as older than "no cutoff". The stricter campaign found that in 10 of its first 480 seeds (simulated).
- Checks for a closed link first began after the dead interval. The link was then flooded as removed and, 2 P later, as closed, and the second flood waited in its budget.
- The check first covered only neighbors with the switch's own address. A ToR that was killed at another loopback address then kept a `run` for over 80 s.

Deleted: `RecoveryClock`, the test of a ToR's downtime, and the rule that told a slow path from an absent host.
