# Queries through the fabric

## The problem

Each command saw one machine. With `agg-3-0` dead on machine 4, `health` on machine 3 printed `healthy`, and machine 1 showed 16 of 64 link directions. Health took six commands and a merge by hand. There is no controller, and no channel that runs commands on another machine.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| What does a switch answer? | A snapshot of the shared state, which the command gives to its `Fabric`. Each command's logic stays written once | One answer for each command, which would put the tools' logic into the switch |
| Who answers? | The switch itself, or else any of its machine, from the run directory | A server on each machine: one more port, handshake and process. The switch alone, which leaves a dead one unexplained |
| Who routes? | The command, from the topology file and from the down links that each response lists | The map's planner: it avoids drained links, draws paths only to racks, and is what a diagnosis may have to doubt |
| Which record? | A probe's type with a flag. It is dispatched where a malformed probe was, so no routed record meets a new test | A routed record in the bulk class: it names only racks, and every queue would have to know it |
| Who repeats? | The command, piece by piece. A hash tells the pieces of two answers apart | State in the switch, which a restart loses |
| How fast? | A quarter of a link's spare rate, and at least 1/32 of its rate | Spare rate alone, which would blind `top --all` on the overloaded fabric that it is for |

A snapshot copies structures of counters as varints with runs of zeros, so a new counter needs no code. It carries the layout's version and size, and a machine with another one is unknown.

A dead machine is recognized by evidence and not by a timeout: its neighbors' answers show every link into it as down, and three more requests end there.

## Bounds in a switch

| Resource | Bound |
|---|---|
| New answers | One in 2 ms, after a burst of 8 |
| Waiting requests; cached answers | 64; 64 and 512 KiB, for 30 s |
| A link's queue | 48 KiB, allocated while it is used |
| The packet path | One flag for each link and batch |

## Measurements

`bench/whole_fabric.py`: `reference` on 24 network namespaces with a key and an MTU of 1,500, idle, P = 54 ms, on 32 quiet cores with 0.9 s stolen. Seconds for three calls:

| Command with `--all` | All machines up | From the moment that one with 27 switches dies |
|---|---|---|
| `health` | 0.20, 0.25, 0.22 | 0.82, 0.40, 0.39 |
| `stats --json` | 0.64, 0.73, 0.53 | 0.71, 0.68, 0.68 |
| `events` | 0.27, 0.30, 0.24 | |
| `trace` | 0.09, 0.06, 0.06 | |
| `ping`, 261,632 pairs | 0.98, 0.89, 0.97 | |

The same with `large` on 256 loopback machines and P = 500 ms gave no figure: it kept the 32 cores busy, and was not reported healthy within the 100 s that it had. [On separate machines](large-on-many-machines.md) it works. `reference` on 256 loopback machines works, on four shared cores with P = 500 ms: `health` takes 0.92, 0.50 and 0.44 s, and with a machine dead 6.61, 1.72 and 1.78 s. The first of those began before its links were down, so it waited for timeouts, which follow P.

Simulated, with only the relays and their queues, and one machine dead (`QueryScaleTest`):

| Fabric | Links | Probe periods |
|---|---|---|
| `reference` on 48 machines, P = 30 ms | Full | 24 |
| The same | 70% full, and each loses 5% | 95 |
| `large` on 256 machines, P = 100 ms | Idle | 35; the asking machine's links need about 20 |

## Links that come up during a query

A new machine of `large` was asked while the others applied its file, and had not finished after 45 s. It had learned at the start that nearly all of its links were down, and nothing ever told it otherwise, so 3,276 answers
shared the first few links. While its windows are full and answers arrive, the command now tries its own machine's down links again every four periods. Simulated, that query takes 38 periods instead of 640.
Letting all reports expire was rejected: a dead machine is recognized by three dead ends on links that were *known* to be down.
