# The simulator's model and its speed

This entry is about the machine model. [The network model](simulation-models.md) and [CPU time](simulated-cpu-time.md) came later.

## Problem
The simulator has two jobs with opposite needs. The campaign runs 100,000 fabrics of about ten
switches, so a run may cost milliseconds. The reference shape at 1 Gbit/s moves 360,000 packets in
each simulated millisecond, and should run for tens of them. Both need one result for each seed.

## Choices
**Drive `EmulatedSwitch`, not the core.** Rate, delay, loss, cuts and the checker's evidence are then
the production code too, and the simulator only replaces sockets and the scheduler.

**Copy the switch process's host ports exactly.** The first model served only a host's oldest
connection until it was read to its end. 0.8% of the seeds then made no progress, some because a
host reconnected with a full ingress buffer, and its packets waited for output to a connection that was
not yet served. The real process writes to the newest connection while it reads the oldest, and the
model now does too.

**Threads.** With one event queue, 7 ms of a permutation on the reference shape took 52 s of CPU. The
profile was flat: 16% `memmove`, and no other function above 7%. Each batch touches a switch whose
memory has left the cache, so no local change would have helped much.

| Option | Result |
|---|---|
| One thread, events in exact order | 52 s of CPU |
| Rounds of 10 µs, the datagram latency; switches and hosts in parallel | 15 s on 8 threads, 67 s of CPU; the slowest flow moved from 7.14 to 7.19 ms |
| Each rack with its hosts as one parallel unit, in exact order | Not built: a flow's `after` wakes hosts of other racks at once, which would race |

Rounds make hosts up to 10 µs late, on one thread as on eight, so the result does not depend on the
thread count. Hosts run on one thread when flows have dependencies. Rounds with fewer than 16 due
actors skip the barrier, so small fabrics never pay for it.

**Processes for the campaign.** Each worker is a process, so a crash or an endless loop is reported
with its seed like any other failure. A seed costs about 10 ms of CPU, a sixth of it in the kernel.

## Large fabrics

Measured on 8 threads of a 32-core AMD EPYC that other work was also using. Each run is one
permutation with `--set probe_period=1ms`, and includes convergence.

| Fabric, 1 Gbit/s links | `batch_interval` | Virtual time | Packets | Wall time | CPU time | Memory |
|---|---|---|---|---|---|---|
| Reference shape: 832 switches, 4,096 hosts | 50 µs | 31.5 ms | 10.3 million | 67 s | 253 s | 3.1 GB |
| 2,048 racks: 2,624 switches | 100 µs | 3.7 ms | 358,400 | 30 s | 45 s | 4.6 GB |

A flow file with an `after` column runs its hosts on one thread.

```sh
suvi generate --preset reference --link-rate 1Gbit > reference.yaml
suvi workload permutation --topology reference.yaml --duration 30ms > flows.csv
suvi simulate reference.yaml --flows flows.csv --set probe_period=1ms --set batch_interval=50us \
  --jobs 8 --output-dir results/reference
```

The second row uses `--duration 2ms` and `suvi generate --pods 64 --tors-per-pod 32 --aggs-per-pod 8
--spines-per-plane 8 --hosts-per-rack 1 --link-rate 1Gbit`.
