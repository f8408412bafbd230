# Figures of releases 0.2.0 to 0.4.0, and of the first builds of 0.5.0


Figures are from real processes on a 32-vCPU AMD EPYC virtual machine (125 GiB, release build) whose host has other tenants, unless other
cores are named. Simulated figures say so. A bound is the shortest time that the links' capacity allows. A figure in **bold** misses its target.

The figures under [Overload](#overload) and [Host ports through crashes](#host-ports-through-crashes) are of early builds of 0.5.0. Steps of earlier versions measure about 3% too short, because resequenced packets
got link time that they did not have. Unless another figure names its version, the reference fabric (on one machine, simulated and on many) was measured on builds of 0.3.0, and the rest on builds of 0.2.0.
[Figures of 0.1.0](release-0.1.0-figures.md) are in the journal.

## Tail completion time

The fabric is `small`: 40 switches, 100 Mbit/s hosts, 5 ms probes. No run broke a promise under `suvi` or was `cpu_limited`. The vCPUs waited
9 s in all for the host.

    bench/tail_latency.py --rows step-lengths,asymmetric --policies suvi,ecmp,hula,spray

One permutation step on a fresh fabric, over its bound; the minimum, median and maximum of three seeds. All [policies](../docs/architecture.md#policies) use Suvi's ordering and windows.

| Policy | 20 ms step | 750 ms step |
|---|---|---|
| `suvi` (targets 1.20 and 1.05) | **1.336, 1.341, 1.351** | 1.035, 1.035, 1.037 |
| `spray` | 1.42, 1.43, 1.44 | 1.07, 1.08, 1.08 |
| `hula` at each seed's best `flowlet_gap`, of six from 0 to 2 ms | 1.84, 1.91, 1.92 | 1.33, 1.34, 1.34 |
| `hula` as published, with the default gap | 3.20, 3.23, 4.18 | 3.09, 4.07, 4.09 |
| `ecmp`: static hashing | 3.22, 4.21, 4.22 | 3.07, 3.21, 4.09 |

Without half of one plane's spines, and with a tenth of the spine links at a quarter of their rate, a step takes 1.11 to 1.17 times its bound (target 1.20).
That is 3.6 to 4.8 times faster than `ecmp`, 2.5 to 3.2 than `hula` with the default gap, and 2.6 to 5.5 than `spray` (target 2).

The other rows, with `--policies suvi` and seeds 1 and 2; `failures` and `herding` with seed 1:

| `--rows` | Figure | Result | Target |
|---|---|---|---|
| `collectives` | Step / bound: permutation; ring all-reduce; all-to-all | 1.038 to 1.049; 1.038; 1.010 | 1.10 |
| `storage` | p99 / p99 with 10x faster switch links, at 50, 80 and 90% load | 0.998 to 1.005 | 1.05 |
| `small-flows` | p99 beside elephants / p99 without them | 1.39 to 1.55 | 4 |
| `failures` | A spine or aggregation switch killed or paused: rise of p99, periods | At most 0.29 | 11.5 |
| | p99 of each flow's own rise, periods | 2.7 to 4.4 | |
| | Step / surviving bound | 1.005 to 1.006 | 1.20 |
| `spine-return`, `herding` | A spine's peak excess over its fair share, in eight cases | 1.1 to 13.2% | 20% |
| | Its deviation after 30 periods | 1.3 to 6.7% | 10% |
| `stale` | Step with 10x the probe period / step | 1.003 to 1.010 | 1.10 |
| `steady`, and every run without faults | 90%/50% violations, with nothing exempted | 0 | 0 |
| | Bytes retransmitted | 0% | 0.1% |

Permutations split every flow: about 70% of their packets are resequenced, with a p99 wait of up to 2 ms on a healthy fabric and 8 ms on the asymmetric one.
Under storage traffic it is 2% of the packets, and 8 ms.

## Faults

`bench/fault_tolerance.py --scenarios core-faults`: 300 faults of links, aggregation switches and spines on `medium` (112 switches, 50 Mbit/s
hosts, 10 ms probes) at 70% load. No run broke a promise. The machine had other work during those of 0.3.0.

| | 0.2.0, one run | 0.3.0, five runs | Target |
|---|---|---|---|
| Packets missing, of 15.8 million | 0 | 0 | 0 |
| Slowest failover, periods | 5.2 | 4.9 to 6.4 | 10 |
| Longest delivery gap, s | 1.85 | 0.36, 0.37, 0.45, 0.56, **0.89** | 0.6 |

`bench/fault_isolation.py --seeds 1` fails one ToR at 70% load. Flows between other racks lose nothing. Their longest delay, in ms from a packet's due time, may rise by 10 periods (0.3.0, one run each):

| Options | No fault | Paused 3 s | Cut off 3 s | Dead 10 s | Crash loop | Backlog's drain / spare rate (≥ 0.9) |
|---|---|---|---|---|---|---|
| `--preset small` | 24 | 18 | 18 | 15 | 16 | 0.94, 0.92 |
| With `--tap-every 3` | 147 | 8 | 12 | 13 | 11 | 0.96, 0.94 |
| `--preset medium` | 14 | 18 | 14 | 19 | 53 | 0.92, **0.895** |
| With `--tap-every 4` | 33 | 53 | 44 | 24 | 47 | 0.92, **0.87** |

TAP hosts had a permanent ARP entry for their gateway. On `small` at 95% load, a pause of 4.5 s loses nothing, and delays other flows by up to 282 ms.
On `reference` these flows lose nothing either, but the traffic overloads 32 cores: they were **12 s** late without a fault, and **0.4 to 33 s** with one. With a pod dead at 95% load, its switches peak at 7.0 GB.

## The reference fabric on one machine

`bench/reference_fabric.py --measure swing --duration-s 30`: 832 switches, 4,096 hosts, 5 Mbit/s links, 50 ms probes. Four million flows send at once,
the load swings between 20% and 95%, and there are 12 fault events. Three runs of each version within 35 minutes. Both need all of this machine's CPU time at peak load, and the hypervisor took 29 to 56 s in each run, but 154 s in the worst of 0.2.0.

| | 0.2.0 | 0.3.0 | Target |
|---|---|---|---|
| Incomplete flows | 0 | 0 | 0 |
| `order`, `accounting`, `failover` | Pass | Pass | Pass |
| Runs that exercise and pass `fallback`; `balance` | 3; 0 | **1**; 3 | 3; 3 |
| Runs that are `cpu_limited` | 1 | **2** | 0 |
| Longest delivery gap, s | 2.6 to 3.8 | **0.8 to 1.4** | 0.6 |
| Median round trip, ms: open flows; elephants | 100, 101, 250; 105, 124, 306 | 100, 101, **125**; **126 to 151** | No longer |
| The switches' CPU time during the traffic, s | 718 to 771 | **714 to 733** | 0.65 times |
| Their peak memory, GB | 4.1 to 6.8 | 6.2 to 7.1 | 8 |
| `suvi run`: time after the traffic, s; peak memory, GB | 23 to 34; 2.2 to 2.4 | **5.6 to 6.0**; 1.18 to 1.20 | 5; 1.2 |

With `--link-rate 7.5Mbit` the swing **does not hold**: in two runs nothing was lost, but 81 and 96% arrived on schedule, and the switches took 10 to 13 GB.

One run of 0.4.0 at each rate, on an idle virtual machine, and so not comparable with those:

| Link rate | Packets; missing | Verdicts | On schedule | `cpu_limited` | Longest gap, s | The switches' CPU time, s; peak memory, GB |
|---|---|---|---|---|---|---|
| 5 Mbit/s | 39.4 million; 0 | All five pass | 100% | No | 0.35 | 570; 5.2 |
| 7.5 Mbit/s | 51.6 million; 0 | All five pass | 100% | No | 1.1 | 681; 9.1 |

The cost of 0.4.0's fixes: three alternating runs of each version on another virtual machine, whose vCPUs waited up to 2 s for the host, but 86 s in the worst run of 0.3.0 and 12 s in that of 0.4.0. Every swing completed all flows and failed no verdict, and two of each version were `cpu_limited`. The steps are those of `bench/tail_latency.py --rows step-lengths --policies suvi --seeds 1`.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| The switches' CPU time in the swing, s | 682, 745, 788 | 690, 733, 791 |
| Its longest delivery gap, s | 0.7, 0.8, 2.3 | 0.6, 1.0, 1.7 |
| The switches' peak memory, GB | 5.0, 5.7, 7.7 | 5.5, 6.9, 7.4 |
| Runs that exercise `fallback` | 1 | 3 |
| `small`, 20 ms step / bound | 1.33, 1.34, 1.35 | 1.37, 1.38, 1.42 |
| `small`, 750 ms step / bound | 1.04, 1.04, 1.07 | 1.03, 1.04, 1.04 |

## Overload

Three runs each, alternately with 0.4.0. [The journal](overload-service-limits.md#results) has the curves, the runs on 8 cores, and the time that the hypervisor withheld: up to 88 s.

| Command | Figure | 0.4.0 | Now | Target |
|---|---|---|---|---|
| `bench/overload_curve.py runner --capacity 0.13 --duration 7 --timeout-factor 2`, on `reference` at four times its capacity | Goodput, MB/s | 96 to 167 | 1,299 to 1,501: 95 to 100% of the best | 90% |
| | Resent, % | 23 to 24 | 0.57, **1.20, 1.22** | 1 |
| | Healthy link ends down | 95,000 | 0, 0, **63** | 0 |
| The same with `outside --capacity 0.14`: a client that never backs off | Goodput, MB/s | 267 to 385 | 1,307 to 1,387: 96 to 100% | 90% |
| `taskset -c 0-7 bench/overload_curve.py runner --duration 10 --timeout-factor 2` | Goodput, MB/s | 117 to 140 | 469 to 642: **72, 84** and 97% | 90% |
| `bench/reference_fabric.py --measure swing --link-rate 10Mbit --duration-s 16 --plateau-s 3`, with faults | Flows that complete | At most 14% in 75 s | All in 33 to 35 s; all five verdicts pass | All |
| `bench/saturated_underlay.py`: the network between machines carries half of the load | Hosts' packets, % of that | 64 to 66 | **82 to 84** | 85 |

A healthy fabric pays for that, and for exact wires and wait samples, more than the target of 2%. Three alternating runs, whose vCPUs waited 1 to 22 s:

| Command | Figure | 0.4.0 | Now |
|---|---|---|---|
| `bench/reference_fabric.py --measure swing --duration-s 16 --plateau-s 3 --link-rate 4Mbit --open-flows 2000000` | The switches' CPU time, s | 367, 365, 352 | **383, 395, 370** |
| | Mean late share; over 0.1 is `cpu_limited` | 0.03, 0.06, 0.01 | **0.11, 0.16**, 0.03 |
| `bench/tail_latency.py --rows step-lengths --policies suvi --seeds 1,2,3` | Median 20 ms step / bound | 1.33, 1.34, 1.35 | **1.42, 1.39, 1.38** |
| | Median 750 ms step / bound | 1.036, 1.041, 1.037 | 1.040, 1.041, 1.040 |

## Slow machines

Real processes with no fault. The first row is 0.2.0 on a virtual machine with 8 cores, and the others are 0.3.0. No run loses a packet or resets a session.

| Command | Runs | Resent (≤ 0.5%) | Longest gap |
|---|---|---|---|
| `bench/busy_machine.py --measure neighbors`: `small` on 5 cores beside 60 busy loops | 20 | Up to 2.6% (no target) | 0.13 to 0.62 s (≤ 1) |
| `--measure one-core`: `medium`, an incast; uniform traffic | 3 each | 0%; up to 0.05% | 0.95 to 1.45; 0.39 to 0.45 s (≤ 2) |
| `--measure overload` on 4 cores: 4 pods of `reference` at 10; 20 Mbit/s | 2 each | Up to 0.01% | 0.7, 1.5; 1.5, 1.9 s (≤ 2) |

`bench/underlay_delay.py` **simulates** `reference` behind the delays of 96 machines. In three seeds, with and without faults, no verdict fails, 0.11 to 0.19% is resent,
and probes take at most 1.96% of a link. One seed has 2 violations of `balance` that are exempted; **on an earlier build, one at 90% was not**. With `--load-age --duration-s 2`, a ToR's loads are 12.5 to 15 periods old at p99.

When a spine returns idle at 80% load, its **simulated** peak excess is 3.5%, and the deviation after 30 periods 1.6%:

```sh
bench/tail_latency.py --simulate --preset reference --shape link-rate=100Mbit --set probe_period=1ms --rows spine-return --policies suvi --seeds 1
```

With 3 periods of delay on one link, an all-reduce of 200 steps on `small` takes 1.07 to 1.12 times as long as with that link cut (**simulated**, three seeds; target 1.15). Real processes on a shared machine take 1.00 to 1.07 times, and 1.03 to 1.07 at a quarter of the speed:

```sh
bench/tail_latency.py --rows delayed-link --policies suvi --shape link-rate=25Mbit --shape host-link-rate=25Mbit --set probe_period=20ms --scale 0.5
```

## Several machines

`bench/many_machines.py` runs `reference` on 96 virtual machines of 4 cores, with nothing tuned (24 ms probes). Tunnels join them and use their cores, processors differ by up to a factor of 2,
and the slowest pod's machine sets each tail. The runs are from two sets of machines; [the journal](several-machines.md#three-runs-each) lists each with its commit.

`mesh` is an outside client at 70% load. A delay counts from the packet's due time, and no packet between healthy machines is lost or reordered. With *faults*, one pod's and one spine's machine
freeze for 3 s, two more are partitioned for 3 s, and two more lose power and return without their state or hosts.

| `mesh`, ms | Runs | Median (≤ 50) | Longest | Longest bare UDP round trip |
|---|---|---|---|---|
| 5 Mbit/s (≤ 300) | 6 | 40 to 41 | 143 to 204, and **797** in the first run of new machines | 51 to 141 |
| `--link-mbps 10` (≤ 1,000) | 6 | 40 to 43 | 288 to 987 | 112 to 212 |
| With faults, between the other machines (≤ 540) | 3 | 40 to 42 | 391 to 436 | 57 to 81 |
| `--set probe_period=1ms` (≤ 1.5 times the first row) | 6 | 39 to 41 | 190 to 299; up to **2.1** times | 64 to 111 |

At 10 Mbit/s the slowest machines have under half a core to spare. Packets fall 3 s behind if the hypervisor takes that.
On two further sets, whose bare round trips reached 0.5 to 0.8 s, they fell **9 to 13 s** behind, and the median training step took **1.16 to 1.69** times its bound.

| `training`: 17 rings, steps of 1.5 s | Runs | Step / bound: median (≤ 1.12) | Worst (≤ 1.4) | `failover` |
|---|---|---|---|---|
| Default | 4 | 1.09 to 1.10 | 1.12 to 1.13 | |
| 1 ms probes, which fall back | 3 | 1.08 to 1.10 | 1.12 to 1.16 | **Fails** |
| 8 ms probes, with two kills, a cut and a pause | 1 | **1.66** | 2.12 | Passes, 7.7 periods |
| 6 ms, the same | 1 | **2.37** | 2.74 | Passes, 8.2 periods |

`swing --link-mbps 7.5` has 4 million flows, and those faults and a wiped switch at peak load. No verdict fails in four runs; two pass all five, and two leave one not exercised. `failover` takes at most 3.7 periods.
97% of the load arrives, and the 3% of the flows with a host in the pod that lost power are incomplete.

The swing without faults *holds* if 99% of the load arrives on schedule and no verdict fails. For the bare rate, every machine sends as many datagrams and bytes as the busiest one would at that link rate, and does nothing else.
It is the highest rate tried at which 99% arrive at every machine, and in brackets on average. Rates are in Mbit/s, from one run each.

| Machines × cores | Holds at | Bare rate | Does not hold |
|---|---|---|---|
| 24 × 4 | 3.5 | 3 (4) | |
| 48 × 4 | 7 | 6.5 (8) | |
| 96 × 4 | 10 | 10 (12.5) | 12.5: 98.9% arrives, and `balance` fails |
| 96 × 8 | | Under 10 (12.5) | **15**: no verdict fails, but 98.99% arrives on schedule |

With 8 pods and a machine of one core for each of their 256 switches, 4 million flows at 5 Mbit/s all complete on schedule while switches are killed, paused and wiped. `order`, `accounting`, `failover` and `balance` pass.
With all 832 switches on 416 machines of 2 cores, the first three pass and every flow is on schedule, but **`balance` is not exercised**.

## Latency

`bench/latency.py --baseline PROGRAM` alternates with 0.1.0. Ranges are over three seeds, and single values are one run. "Client" is
`bench/outside_client.py`. 0.1.0 lets short flows skip part of their serialization, which favors its figures.

| Workload | 0.1.0 | 0.2.0 | Target |
|---|---|---|---|
| Client's idle round trip between pods, ms: `small`; `medium`; `reference` | 3.0; 11.2; 144 | 1.4; 1.4; 3.3 | 1.6; 2.5; 8 |
| `small`, default `all-reduce`, step / bound | 1.24 to 1.25 | **1.14 to 1.15** | 1.12 |
| `small`, 100 successive permutations of 20 ms, step / bound | 1.47 | **1.25 to 1.28** | 1.20 |
| Such steps through the client, over their serialization | 1.34 | **1.24 to 1.25** | 1.20 |
| `small`, storage at 50%, flows under 32 KB: p50, ms | 5.6 to 5.8 | **4.4 to 4.6** | 3.2 |
| p99, ms | 15.6 to 17.5 | **14.9 to 16.7** | 14.5 |
| `reference`, one-packet flows while 55% of the hosts train: p50, ms | 164 | 95 to 97 | |
| p99, ms | 222 to 226 | **160 to 168** | 110 |
| Its steps of 1.5 s, step / bound | 1.20 | **1.11** | 1.09 |
| `medium`, 1 ms probes, 70% load, a spine killed: `cpu_limited` runs | 2 of 3 | 0 of 3 | 0 |
| `small`, 80% load, a spine killed: longest delivery gap, periods | 3.3 to 3.9 | **2.6 to 3.6** | 2.5 |
| The switches' cores, idle: `small`; `reference` | 2.0; 3.4 | 0.7; 3.0 | |
| Under load: `small` storage; `small` all-reduce; `reference` training | 4.4 to 5.1; 7.2 to 7.8; 10.8 to 11.0 | 8.0 to 8.4; 11.9 to 12.5; 16.1 to 16.9 | |

The single values predate the last tuning of batching. After it, on 8 cores at the same density, idle round trips were 1.7 ms (`medium`) and 3.5 ms (`reference`).

![Round trip and CPU use against load](latency-load.png)

The client pings through `uniform` traffic on `small`; one run on 8 cores:

    taskset -c 0-7 bench/latency.py --rows load-curve --seeds 1 --baseline PROGRAM | bench/plot_latency.py journal/latency-load.png 0.1.0 0.2.0

## Hosts

The scripts in `bench/real_hosts` need root and `scripts/install-packages hosts`. Ranges are over three trials, and single values are one.
An ideal counts only a flow's frames at the host link's rate. [The journal](tap-timing.md#results) has single trials of 0.3.0.

| Script | Figure | 0.1.0 | 0.2.0 | Target |
|---|---|---|---|---|
| `mpi_all_reduce.py` | OpenMPI ring all-reduce of 16 MiB on 16 hosts / ideal | 1.38 | **1.26** | 1.10 |
| | On 8 busy cores, where Linux ECMP takes 2.3 to 4.1 | 1.34 to 1.42 | 1.36 to 1.45; **one trial misses** | Half of Linux's |
| | `--kill-spine`: over the surviving bound; TCP retransmissions | | 1.13; **4** | 1.15; 0 |
| `gloo_all_reduce.py` | PyTorch's gloo on 8 busy cores / ideal | | 1.10 | |
| `redis_replication.py` | Replicated `SET`, p99 in ms: idle; elephants on other hosts; on the same | 4.7; 5.0; 46 | **4.9**; **7.4**; 11.5 | 4; 6; 12 |
| `tcp_permutation.py` | Slowest of 64 flows / ideal | 1.14 to 1.19 | **1.13 to 1.16** | 1.10 |
| | Refused packets | 675 to 1,584 | 0 | 0 |
| `tcp_throughput.py` | 8 hosts on 10 cores, Gbit/s; Linux routers carry 64 | 3.4 to 3.5 | **8.4 to 8.6** | 3x 0.1.0 |
| `tap_forwarding.py` | One flow through one ToR on one core, Gbit/s | 1.4 to 2.3 | 6.2 to 10.5; **one trial misses** | 3x 0.1.0 |
| `host_queue_delay.py` | Ping from a host that sends 32 flows, p99 in ms | 55 | 2.5 | 10 |

While the hypervisor withheld up to half of the CPU time, the all-reduce without a spine took **2.3 to 3.4** times its bound, and Redis's p99 with elephants was **15 to 19 ms**.

`bench/host_isolation.py` uses stream ports on `small`, with three seeds:

| Figure | Result | Target |
|---|---|---|
| 16 KB flows into the receiver of a 60-to-1 incast, p99 in ms | 6.5 to 6.6; 16 to **33** on 8 busy cores | 20 |
| Fastest incast sender's rate / slowest one's | 1.006 | 1.25 |
| Longest delay to a healthy host, for a light sender to a stuck one, ms | 2.9 to 3.2 | 100 |

## Restarts and changes

On 8 cores of a shared machine, under load. No run lost or reordered a packet.

| Script | Work | Runs | Longest delivery gap, s |
|---|---|---|---|
| `bench/rolling_restart.py --preset medium --duration 60`, on 32 cores | 112 restarts in 39 s | 1 | 0.06 |
| `bench/rolling_restart.py`, `medium` at a fifth of its rates | 112 restarts in 69 to 71 s | 3 | 0.14 to 0.21 |
| `bench/apply_under_load.py`, `small` | Adds a pod in 2.5 to 2.6 s, then makes other changes | 3 | 0.06 to 0.12 |
| The same on `medium` with 10 Mbit/s links | Adds a pod in 14 to 15 s | 2 | 0.23 to 0.24 |

## Host ports through crashes

`bench/tor_crashes.py --kill-holders` for 130 s, with 20 Mbit/s links on 4 busy cores: of 9.97 million packets, none is lost in 2,912 kills of ToRs and 126 of holders, and no connection closes.
TAP hosts [lose nothing either](pausable-ports.md), except under overload on Linux 6.1.

The pauses were measured on 0.3.0, three runs each, when a TAP host still lost what it sent to a dead ToR. Other tenants slowed them, most of all the second: its vCPUs waited for 535 s in 215 s.

| Script | Figure | Result | Target |
|---|---|---|---|
| `bench/recovery_pause.py`: 160,000 packets held | The hosts' pause, s: `suvi restart`; SIGKILL under `up --foreground` | 0.15 to 0.20; 0.19 to 0.21 | 0.25 |
| `bench/real_hosts/tor_crash.py`: four kills in each job | An MPI all-reduce's longest step minus its median one, s | 0.43, **1.69**, 0.37 | 0.5 |
| | Replicated Redis's longest request, s | 0.03, 0.22, 0.03 | 0.5 |

## What a switch costs

`build/bin/switch-bench --duration 500ms forwarding` saturates one switch on one core, beside a [bound that only moves bytes between sockets](switch-cost.md#how-switch-bench-forwarding-measures).
Million packets/s in three runs, of which other tenants slowed two:

| Role | Underlay MTU | 64 bytes | 1,400 bytes | Of the bound | Targets | 0.1.0: 64; 1,400 bytes |
|---|---|---|---|---|---|---|
| Transit | 65,535 | **2.38 to 4.33** | 0.67 to 0.89 | **37 to 47%** | 5; 70% | 2.47 to 4.71; 0.82 to 1.05 |
| Ingress | 65,535 | **0.78 to 1.27** | 0.38 to 0.44 | **21 to 23%** | 3; 35% | 0.90 to 1.73; 0.52 to 0.67 |
| Egress | 65,535 | **1.45 to 2.38** | 0.78 to 1.00 | 43 to 53% | 2.5; 35% | 1.52 to 2.84; 0.83 to 1.13 |
| Transit | 1,500 | **2.98 to 4.02** | 0.57 to 0.64 | **24 to 34%** | 5; 70% | |
| Ingress | 1,500 | **0.90 to 1.06** | 0.31 to 0.41 | **14 to 20%** | 3; 35% | |
| Egress | 1,500 | **1.55 to 2.35** | 0.51 to 0.62 | **19 to 34%** | 2.5; 35% | |

Saturated, `small` carries 23.7 Gbit/s, and 21.9 under 0.1.0 (`bench/latency.py --rows saturation --shape link-rate=2100Mbit`, one run). That is **73%** of
what the same socket hops carry without a protocol; the target is 85%. With 700 Mbit/s links it is **60%**. While the host withheld a third of the CPU time, both versions carried 8 to 15 Gbit/s,
and **five of six runs of 0.2.0 failed `failover`** without a fault, against none of four of 0.1.0.

Each encrypted Gbit/s over a 1,500-byte underlay takes 0.41 cores at both ends together, against 0.37 without a key (`switch-bench --duration 1500ms sealing`, nine rounds on a busy Xeon).

## The campaign

Of 76,000 fresh seeds on the core of commit b913be71, at least 10,000 of each variant but `overload`, none has an unexempted loss, a duplicate, a reordering or a misdelivery.
One is late, and one [stalled](bugs/reports-enter-a-dead-end.md). With the fix of that stall, 24,000 of them were repeated, and pass.
These seeds are known to miss a deadline; [the journal](bugs/late-campaign-seeds.md) has the causes:

| Seeds | What is late |
|---|---|
| 10893, 1200099173, 2020089313, 6300000753 and 9501028815 of `slow-checks` | A packet that follows the return of a route, or its ToR's stall, and waits for the rack's answer |
| 7000408 of `stale-state` | The drain of stale copies from a slow switch, after every packet has arrived |
| 2000067025 | A failover, which the campaign checks after 6.4 periods |

## The balance sweep

| Options | Fabric | Fresh seeds | Fail `balance` under load | After the offers end |
|---|---|---|---|---|
| None | A Clos with equal links | 3,500 | 0 | 1 |
| `--set wire_sample_interval=1` | The same, with every packet sampled instead of one in 64 | 1,000 | 0 | 2 |
| `--family delays` | A Clos with link delays of up to 0.9 periods | 2,500 | 5, at 90 to 94% | 2 |
| `--family detours` | A Clos in which two racks share no plane | 1,500 | 0 | 0 |
| `--family graphs` | Any connected graph, with unequal delays and rates | 2,500 | 2, at 90% | 10 |

With every packet sampled, 4% of the seeds that overload an asymmetric, oversubscribed fabric with elephants fail.

## The independent check

One run of each, on a 32-core virtual machine whose load average was between 10 and 290. The check has not run on separate machines or on `reference` with this version.

| Fabric | Commit | Options | Result |
|---|---|---|---|
| `small`, 10 Mbit/s, 20 ms probes (50 ms for `delayed_failover`) | `8add2cc` | `--seed 1002 --duration 15` | 45 of 45 pass |
| The default, on 8 cores | `5a5be1e` | `--seed 2001` | The 43 without TAP hosts pass |
| `medium`, 10 Mbit/s, 20 ms probes | `47ff754` | `--seed 902 --duration 12` | The 34 without a relay pass. This commit and the next predate a ToR's stored state |
| `medium`, 5 Mbit/s, 50 ms probes | `cbe0101` | The same | The 4 with a relay pass |

## Soak

`bench/soak.py --minutes 12` keeps 16 switches at 50% load with a fault each second. On `4d6b19f`, all 21 rounds pass, with 13.1 million packets.
This is the mean resident memory of the switches that never restart:

| Minutes | ToR | Aggregation switch | Spine |
|---|---|---|---|
| 0 to 4 | 6.8 to 8.6 MiB | 6.4 to 7.2 MiB | 6.3 to 6.5 MiB |
| 4 to 8 | 7.8 to 9.9 MiB | 7.0 to 7.1 MiB | 6.4 to 6.5 MiB |
| 8 to 12 | 8.5 to 9.6 MiB | 7.0 to 7.1 MiB | 6.4 to 6.6 MiB |

## The causes that the page names

`bench/cause_accuracy.py --first-seed 10001` simulates 200 random runs with faults, and each again without one fault. A row is *confirmed* if its flow is then faster, and *slowed* if half of its delay is then gone.

| Simulated | Rows that name a fault | Confirmed | Slowed rows that name their fault |
|---|---|---|---|
| Network model | 1,500 | 98.3% | 76% |
| `--simulate-option=--machine-model` | 1,572 | 97.5% | 78% |
| `--speedup 2000 --seeds 100`: 20 to 100 Gbit/s | 996 | 98.0% | 70% |

## The main job, on later builds before 0.5.0

[three-versions.md](three-versions.md) has the release's figures.

| Command | Figure | 0.4.0 | Now | Target |
|---|---|---|---|---|
| `bench/training_beside_storage.py --seeds 31,32,33 --duration 2` | Median step beside a checkpoint and a rebuild / alone | | 1.05 to 1.10 | 1.10 |
| | The worst step; the RPCs' p99 | | 1.05 to 1.13; 1.1 to 1.3 | 1.25; 2 |
| | End of all work / without classes | | 0.84 to 0.87 | 1.05 |
| `bench/tail_latency.py --rows short-faults`, five seeds | Round trips that a kill, pause, flap or 5% loss adds to a step | | 0.2 to 2.6 | 3 |
| `bench/time_breakdown.py --seeds 7 --steps 1` | An all-reduce on `reference`, s; its bound is 1.93 | 2.4, 2.6, 3.4 | 2.8, 2.9, **4.0** | Twice the bound |
| `bench/real_hosts/tcp_throughput.py` | Gbit/s on 4 cores | 3.4, 5.4, 6.5 | **6.7, 6.8, 7.8** | Twice 0.4.0 |
| | On 10 cores | 5.0, 8.4, 10.0 | **10.4, 13.8, 14.4** | Twice 0.4.0 |
| `bench/link_capacity.py saturation 10Gbit --flow-mb 120` | Saturated `small`, Gbit/s | 10.0, 21.7, 24.7 | 19.4, 25.7, 26.3 | |

The hypervisor withheld over 100 core-seconds in each version's worst run.
