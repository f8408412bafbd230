# Several machines

One machine hides three things: an underlay that reorders and duplicates, machines of unequal
speed, and faults that take a whole pod at once. These are the attempts to run on separate virtual
machines. [docs/performance-machines.md](../docs/performance-machines.md) has the method and the
current figures. Every figure here is from one run.

## A 1,500-byte underlay

The first run on 8 machines, with a key file and faults, passed unchanged. Adding 1% loss, 10%
reordering and 1% duplication kept order and lost nothing, but showed two faults of `RecordReader`:

| Symptom | Cause | Change |
|---|---|---|
| 106% of the bytes were retransmitted, and 62% of the offered load achieved | Nearly every record spans two datagrams, and was dropped unless they arrived back to back | Pieces are joined in any order |
| `accounting` failed: a copy left a switch twice | A duplicated datagram was forwarded again. The simulator never showed it, because it exempts runs with duplication from that check | A window of 1,024 sequences ignores duplicates |

Ending each datagram at a record boundary would avoid splits, but a 1,500-byte packet and its
header never fit, and GSO needs equal sizes. Exempting real runs from the check would have hidden
real loops. The same run now retransmits 6.9%, achieves 94% and passes `accounting`; the window law
changed in between too.

## The reference fabric on 96 machines

One pod on each of 32 machines, and one spine on each of 64, so that only the 2,048 spine links use
the tunnels. The first table is from the core with DCTCP windows, the second from the one with
delay-based windows that never gives up on a reachable host.

| Links, probe period | Faults | Result |
|---|---|---|
| 5 Mbit/s, 10 ms | Standard | Void: `--start-at` was 6 s ahead, and three slow machines needed 6.3 s to load 4 million flows. They said so and exited |
| 5 Mbit/s, 10 ms | Standard | Passed; failover 7.2 periods, 0.26% retransmitted |
| 10 Mbit/s, 10 ms | Standard | Passed; 8.8 periods |
| 15 Mbit/s, 20 ms | Standard | Passed; 9.3 periods |
| 5 Mbit/s, 7 ms | Standard | Passed; 8.9 periods |
| 5 Mbit/s, 5 ms | Standard | **Collapse.** 3 million packets lost to `hold_timeout` |
| 5 Mbit/s, 10 ms, load 90 to 95% | Real | **Loss.** 100,000 packets to two pods lost to `hold_timeout` |
| 10 Mbit/s, 10 ms | A pod machine killed | **`failover` failed**, at 12.6 periods |

| Links, probe period | Faults | Result |
|---|---|---|
| 5 Mbit/s, 10 ms, load 90 to 95% | A pod paused, another cut off | No loss; failover 4.3 periods; longest delivery gap 29 s; `balance` failed at the slowest machine |
| 5 Mbit/s, 10 ms, load 90 to 95% | Real | No loss; gap 24 s |
| 10 Mbit/s, 10 ms | A pod machine killed | Failover 4.8 periods; gap 32 s; `balance` failed at the slowest machine |
| 5 Mbit/s, 5 ms | Standard | Interrupted after 55 s with 1,235 packets in custody, none dropped |
| 5 Mbit/s, 5 ms | Standard | The same again: no loss; failover 7.8 periods; `balance` failed in one pod |
| 5 Mbit/s, 1 ms | | `up` timed out after 8 s: links do not stay up |

On fresh machines, the final core passed at 5 ms, `balance` included. It failed `failover` at 15 Mbit/s
(12.3 periods, on 2 of 146 links), which the first core had passed narrowly, and at 20 Mbit/s. The spine was paused on
time, but its neighbors declared it down between 104 and 256 ms later, against a dead interval of 100 ms. That
fits a queue in the tunnels, which was not measured. The run on 832 machines passed at the first attempt.

**The collapse at 5 ms** began on the four slowest pod machines, at 93 to 96% CPU, and outlasted the
load by 45 s. A stall longer than the dead interval renews every session, a new session costs a whole
probe vector and a pass over all routes, and that causes the next stall. One pod counted 70,000 link
failures. Probes were 74% of the bytes to its ToRs, and 41% in a healthy pod, because every change of
capacity was sent at once. Capacities now wait for the period, and a link failure recomputes only the
routes that used the link.

**The loss after a pod's pause** needed no CPU overload. With 4 million flows a ToR has 4,096 incoming
channels. The backlog made each time out and resend a packet outside its window at least every 312 ms:
up to 147 Mbit/s into 40. The pod discarded 1.95 million duplicates, queues grew to seconds, round-trip
samples that long were rejected, and channels gave up. Channels now learn from every sample, and give
up only on a host that is unreachable or failing. That ends the loss but not the duplicates: 468,000
with a gap of 29 s, and 3.4 million with a gap of 20 s on the final core. Not tried: discarding a copy that has waited in a queue for longer
than its sender's timeout.

**The failed failover** was the fault injector's. It waited for each of the 24 processes to exit before
it killed the next, while the other machines dated all 24 kills by the fault file. Judging by the latest
time that any machine logged would have excused real delays. Instead, simultaneous rows now send all
their signals first. The rerun passed, but it also had the newer core, so the gain of this change alone
is unknown.

## Merging

| Problem | Change | Gain |
|---|---|---|
| `accounting` stayed undecided when a spine machine was destroyed | Killed switches that are no ToRs need no evidence | The run with real faults has a verdict |
| `suvi report` took 17 to 46 s for 96 machines | It parses on all cores | 10 to 41 s for later runs; not timed on the same input. One run with 90 to 95% load took 71 s on 8 cores, which was not profiled |
| Hot windows were 14.7 of a pod machine's 16.3 MB of evidence | Their samples are stored without field names | Not measured |

The machines' clocks started up to 95 ms apart, which is 19 periods at 5 ms. `failover` compares a
sender's clock with a fault's scheduled time, so the clocks were set to within about 2 ms before each run.
