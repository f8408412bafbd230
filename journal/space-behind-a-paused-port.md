# When does a full port need its space?

H is `hold_timeout`. This continues [expiry-permits-a-drop.md](expiry-permits-a-drop.md).

## Problem

Packets for a silent rack or a stalled host wait 12 H, unless another flow of their port needs the space. The first rule guessed that from the port's last two deliveries. An independent tester, a model, [stopped healthy flows for 12 H in three ways](bugs/full-port-hides-other-flow.md), and lost 30,000 packets for a live host in a fourth.

**The fact cannot always be known.** Take two stream hosts that write the same N bytes for a stalled destination. Only one has a packet for a healthy host behind them. Their ToRs get the same input until they have read N bytes, and N can exceed any buffer. So a rule either drops packets of the first host, or delays the second. A TAP host is no different when one socket, or one device queue, has both flows.

## Decision

| After H without progress | A port's packets are dropped |
|---|---|
| The port has delivered to another host within its last H of *read time*, its ToR has started within that, or `netns delete` waits for it | When its hold buffer is full |
| Otherwise, the rack is silent and some other rack is reachable; or the host has read nothing, and is between two connections | When the buffer's extension for stalled destinations is full too, just before the port would pause |
| Otherwise: a connected host that does not read, or a ToR that reaches no rack | After 12 H |

- **Read time stops while the port is paused.** So a pause hides no flow that sends once in H, whatever the buffer's size. An automatic buffer takes more than H to fill, so a flow that ended before the stall no longer counts.
- **Where nothing is known, the destination's evidence decides.** A silent rack is usually a dead machine, and a sender that fails over from it is the purpose of isolation. A connected host is known to be there, and a reader of one frame in each H has always been able to block a stream for good. For it, a bounded delay is the smaller harm than a loss.
- If no rack is reachable, the ToR itself is cut off or its transit switches are starved. Only a delivery within the rack then counts.

## Options

| Option | Why not |
|---|---|
| Peek at the paused port's unread frames | A socket shows about 100 frames. A flood fills it in 13 ms at 100 Mbit/s (computed), so a flow of one packet a second is almost never among them, and a new flow cannot enter. It decides only if the flood ends within those frames |
| Drop from every full port | Isolation is exactly that of 0.5.0, and no history is needed. But a lone flow to a starved, live host loses packets after H again: 30,000 of 47,400 in the tester's case |
| Let expired packets use the port's whole memory limit | That is about 7 H of full-sized packets at 100 Mbit/s, and 1.3 H at 1 Gbit/s (computed). It triples the real use of RAM, and leaves the same choice at its end |
| Pause for H more, and then drop | Fails both of the tester's cases: the failover waits for H, and the stall of 4 H still loses packets (computed) |
| Keep each destination's last delivery, to leave out those that have stalled since | A table of ports times hosts, with a cache miss for each packet. It helps only a buffer that fills in less than H |
| Store the history with the packets | It would spare a lone flow the drop after a restart. It needs a new field in the stored state, and was not built |

A second model read the argument above, and accepts it: a delivery of the hidden packet within the stall needs N bytes read, and so stored or dropped. It considered the third option again, at 12 H of the link's rate. That would end the wait below 35 Mbit/s within 256 MiB (computed), but takes six times the RAM, and a sender without spare rate would then keep a backlog of a minute for half an hour (computed). It was not built.

## Cost

- **One case is slower than in 0.5.0.** A host sends only to stalled, connected hosts for H, fills its port, and then begins another flow on the same connection or socket. That flow waits until the stall ends, or for 12 H. The same holds for a new flow within the rack while no other rack is reachable.
- A lone flow to a paused or starved ToR loses packets once it has filled twice the hold buffer. The first rule kept them.
- So does a lone flow to a stalled host, if its own ToR restarts with a full port, or if the buffer fills within H of a delivery to another host. All these lost their packets after H in 0.5.0.
