# Moving a switch to another machine

## The problem

A switch's address was part of its identity, so a dead machine could be replaced only by one with the same address. If the old machine was merely paused or partitioned, two instances of one switch ran, and nothing said which one was current.

## Which instance is current

| Option | Result |
|---|---|
| The newer process | A stale machine that reboots wins |
| The instance with the higher generation of its file | A spare that starts with `up` has generation 0, and a machine that applies an unrelated file would outrank it |
| A lease from the neighbors | Needs a timeout, during which nothing can move |
| **The generation of the move, which the machines that apply it record** | Chosen |

`apply` stores that generation with the switch's new address. Neighbors flood the pair, and the new instance adopts it. It is the upper half of the sequence of the switch's map entries, so no entry of the old instance can displace one of the new.

- **A move counts once `apply` publishes its revision.** A rollback before that has fenced nothing.
- **A fenced switch keeps its sessions** and reports its links as removed. A spare that learns of an earlier move first is unfenced by the later one over the same links.
- **A neighbor answers the old address with a move notice.** The notice echoes the hello's nonce, so a replay cannot fence a later instance at that address.
- **A ToR refuses packets of an incarnation from before the move,** which can still be in transit or in custody.
- **The link terms no longer contain the racks of each machine.** That check kept links down between machines that had and had not applied a move.

## Bugs that the tests found

| Found by | Bug | Fix |
|---|---|---|
| A unit test | Two instances with different neighbors stalled packets | An isolated switch removes all its links |
| `--variant moves`, seed 525 | A session without an echo never expires, so its switch sent no hello and got no notice | It sends hellos once the link is removed |
| `--variant moves`, 8 of 7,465 seeds | After a move, its rollback and the move again, the ends of a link were confirmed in different sessions. The link stayed down until `hold_timeout` | A new endpoint ends the port's session |

## A duplicate during a rollback

`--variant moves` found a duplicate in 9 of about 87,100 seeds, all during a rollback. In seed 8015969, the new instance of a ToR takes an egress channel, the rollback gives the egress ToR a new process, and the old instance takes the channel back. The egress ToR had saved that owner's window only in memory, so it wrote an unconfirmed packet again.

| Option | Result |
|---|---|
| Silence the new instance until its move is published | A spare that starts with `up` knows of no move |
| A sender gives up its packets when it is refused as the owner | It cannot tell whether a copy was accepted if no report has arrived |
| Store the replaced owners, and refuse them for good | The rollback makes the old instance the current one again |
| Copy a window into the log at the takeover | The replaced owner's queued packets are written after that |
| **The delivery log keeps a window for each owner** | Chosen |

A takeover marks the previous owner's record as replaced, in the commit that writes the next owner's, and leaves its bits in place. Each frame of a write names its window, so a replaced owner's queued packet is resolved like any other, also after a kill. The windows in memory are gone; only the set of those queued packets remains, and it ends with the process, as they do.

A takeover by a new owner now needs one free record, and waits while the custody memory has none.

**No bound on replaced windows** was found that keeps "never twice". Forgetting the oldest lets that owner repeat packets if it returns, and a paused machine can return at any time. A forgotten owner also looks like a new one, so it cannot be refused. The cost stays 32 bytes for each channel and wipe, until the egress ToR loses its own state.

At first a channel kept four replaced windows, so an instance that returned after five other incarnations could still repeat a packet. No window may be forgotten unless its owner is known to be dead, or learns of it:

| Option | Result |
|---|---|
| A larger limit | The same duplicate, later |
| Refuse or warn forgotten owners, by a Bloom filter | A false match cuts a healthy ToR off, or costs its first packets |
| Number the takeovers, and let a sender give up what it sent more than four ago | Exact, but the sender must store that number with each packet, since it can restart too, and the first owner needs a rule of its own |
| Order incarnations by their start time, and keep the newest forgotten one | The core reads no wall clock, and a clock that steps back repeats an incarnation |
| **Keep every window** | Chosen; it deletes code. A ToR that loses its state 1,000 times costs each other one 32 KB for each channel that it used every time, until that one starts empty. The custody memory's limit bounds the sum |

The tests are `RolledBackMoveRepeatsNoPacket` and `CustodyTest.ReplacedOwnersWindowSurvivesARestart`, with the two after it. The last of them has 100 owners.

## Two keys

A switch sends under the first key and accepts either. Rotation is three files: `[old, new]`, `[new, old]`, `new`. The ends of a link can then send under different keys, so the session tag is derived without a key.

## Measurements

`bench/operate_machines.py`, one run on a loaded machine: network namespaces, MTU 1500, a key, 70% of 5 Mbit/s, P = 20 ms. No packet was lost, repeated or reordered. The replaced pod's machine returned during the change and was fenced.

| Procedure | Healthy after the last `apply` | Longest gap between surviving hosts |
|---|---|---|
| Replace a pod's machine | 0.14 s | 1.5 P |
| Add a machine | 0.15 s | 2.5 P |
| Empty a machine | 0.10 s | 1.3 P |
| Replace the spines' machine | 0.10 s | 7.9 P |
| Rotate the key | 0.08 s | 8.4 P |

## Limits

A fenced ToR still delivers between its own hosts. A replaced machine needs `suvi down` before it gets switches again.
