# Classes in results, and recording other programs

## Priority inversions

A low class that waits is no broken promise, but a high class that waits behind a low one is what users need to hear of.

| Option | Why not |
|---|---|
| Compare each flow's time with the bytes of its own and higher classes that overlap it | It infers the sharing from paths that the checker does not know; it is blind or wrong on an oversubscribed fabric |
| Count, in the switch, the lower-class bytes sent during each wait | Work for each packet, and the switch would judge itself |
| Compare waits and bytes in each poll | Samples arrive when a wait ends, and links count bytes ahead of their wire time |
| **Compare their sums over the run** | Chosen. It needs no new counter and no common clock |

While a class has a packet waiting at a link, that link carries this class or a higher one, apart from minimum shares. The union of the sampled waits is a lower bound on that time. A finding needs 1.5 times the time of those bytes, enough lower-class
traffic to fill the difference, and no fault at the link.

| Simulated | Findings |
|---|---|
| An egress changed to serve the lowest class first, in an incast of three flows | One: training waited 820 ms at a link that carried it for 165 ms |
| The same run, unchanged | None |
| 40 random training runs beside storage, most with a fault | None |

It misses a short inversion in a class that is otherwise busy, and any wait for admission or a window. The page shows those for the slowest flows, from the samples of the flow's own class.

## Two things that classes made wrong

- The offered load assumed that a host serves all flows in turn. `balance` exempts steps in that load, so the model now serves higher classes first.
- A port's pause was one state, so a training flow would have been blamed on its host's paused bulk class. Pauses are now sampled for each class.

## suvi record

`run` with an empty flow file already judged the wires, but ended only when the links were idle, which they never are under a storage cluster. `record` ends with its program.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The largest flows | The sampled headers of the ingress ToR, which gained the 5-tuple and the size | A table in each ToR: work for each packet. A capture: a copy of each |
| `balance` | Any window may have had a step, so only 200 periods in a row fail. A shorter violation is `not_exercised`: at first it could pass, although no step was observed | The usual rule: without an offered load no step exempts anything, so each burst of the program could fail it |
| Ctrl-C | Not forwarded, since the terminal has sent it to the program; other signals are | Forwarding all: the program would get the signal twice |

The samples miss flows within a rack. Of iperf3's 11.2 MiB on TAP hosts, 128 samples gave 12.3 MB, as did the port's exact counter.
