# Moving a ToR without the packets that wait for its hosts

## The problem

A ToR moves once it has no host and no packet. But other ToRs have already sent packets to its absent hosts, and a packet that was sent to one incarnation never goes to another, since the first may have written it. A planned replacement [lost 2 to 78 packets](bugs/planned-move-loses-waiting-packets.md) in each of 6 runs.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Refuse while any ToR has sent packets for the rack | Under steady traffic they leave only by being given up, so the move either never happens or follows the loss |
| Recall a channel whenever its host is reported absent | A channel that begins just before the fence still loses its first packets. It also changes every disconnection: a returned packet begins its wait anew, so a client that flaps would never be given up |
| Flood with the move that the old ToR wrote nothing | A sender that missed the last report of a written packet would repeat it. The evidence must be each sender's own |
| The old ToR asks each sender to recall, and to pause for a lease | The lease must outlast all handovers of the rollout, and then delays the hosts at the new machine |
| **The same, but the pause ends at the next report of a connected host** | Chosen |

`apply` already asked the old ToR by an echo whether it is unused. For a move, that ToR now first sends an echo to every rack with a path, and each answers once a seal has returned all that it had sent. No record changed its layout.
The pause needs no timer and no cleanup: after a killed command or a dry run, the next packet for the rack waits for one request, at most a probe period and a round trip.

- **A handover forgets the pause.** The rollout itself hands ToRs over, so a new process also pauses each rack whose move is in its configuration and not yet in force.
- **Returned packets are not pinned** if they return to the same host and the ToR has no pinned packet. Otherwise the same file could no longer move their prefix. With a pinned packet, a flow may have older packets for another host, which they would overtake.
- **A dead ToR may hold such packets,** so the move waits for it until its links have expired.

`RecallTest` moves the egress ToR three times in each of 300 seeds, among prefix moves, restarts and lost, delayed and repeated records (simulated).

## Limits

A sender that crashed between its answer and the fence [could send again](bugs/crash-forgets-quiescence.md); the pause is now stored. That test's first versions sent right after the restart, and mostly lost nothing. I took that for a pause that had survived, and found none. Before the new process has its paths, it seems to ask first, and to learn that the host is absent. A host that connects to the old ToR in the last few periods before the fence is cut off.

## Sequences of combined changes

`tests/system/random_changes.py` applies three files in each sequence, on one to four machines, beside absent hosts, dead ToRs, partitions and signals. The first 684 sequences lost, repeated and reordered no packet, and two ended in an unexpected refusal:

- Seed 1045: [a recall from a dead ToR pinned its packets](bugs/prefix-moves-with-handovers.md). That was fixed.
- Seed 1312: the machine with all aggregation switches was cut off, and the machine with most racks replaced it. The third machine then reached nobody, so it needed `--force`. The test first accepted that as the rule for a minority. A second reader found it [a bug](bugs/stale-machine-cannot-catch-up.md), and the test is strict again.
