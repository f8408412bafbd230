# Figures of release 0.1.0

These were measured on release 0.1.0 or on the older commits that they name, and are kept as they were published. They do not describe
0.2.0, whose verdicts are also stricter. [Performance](../docs/performance.md) has the current figures.

## One machine

Figures come from real processes on a 32-vCPU AMD EPYC virtual machine (125 GiB, release build) that
runs nothing else, unless they are labelled simulated. Its host has other tenants. A bound is the
shortest time that the links' capacity allows. A figure in **bold** misses its target.

### Tail completion time

`bench/tail_latency.py --policies suvi,ecmp,letflow,hula,spray,hula-split`, commit 91cac50, on `small`
(40 switches, 100 Mbit/s hosts, 5 ms probes), three seeds. No run breaks a promise under `suvi` or is
CPU-limited. `hula-split` is `hula` with elephant splitting.

| Figure | Min | Median | Max | Target |
|---|---|---|---|---|
| Permutation, step / bound | 1.036 | 1.037 | 1.042 | ≤ 1.10 |
| Ring all-reduce | 1.038 | 1.039 | 1.045 | ≤ 1.10 |
| All-to-all | 1.009 | 1.010 | 1.010 | ≤ 1.10 |
| Permutation, speedup over `ecmp` | 3.03 | 3.04 | 3.94 | ≥ 2.5 |
| over `hula` | 2.96 | 2.96 | 3.93 | ≥ 2.5 |
| over `letflow` | 2.95 | 2.96 | 3.94 | |
| over `hula-split` | 1.26 | 1.28 | 1.28 | |
| over `spray` | 1.03 | 1.04 | 1.06 | |
| Asymmetric permutation, step / bound | 1.110 | 1.140 | 1.174 | ≤ 1.20 |
| speedup over `ecmp` | 4.71 | 6.40 | 7.09 | ≥ 2 |
| over `hula` | 3.22 | 3.65 | 3.74 | ≥ 2 |
| over `letflow` | 3.25 | 3.52 | 4.28 | ≥ 2 |
| over `spray` | 2.96 | 3.48 | 5.99 | ≥ 2 |
| over `hula-split` | 1.22 | 1.24 | 1.28 | |
| Storage at 50%, p99 / p99 with 10x faster switch links | 0.997 | 1.001 | 1.003 | ≤ 1.05 |
| at 80% | 0.999 | 1.000 | 1.000 | ≤ 1.05 |
| at 90% | 1.001 | 1.002 | 1.002 | ≤ 1.05 |
| Storage, p99 / p99 of a baseline, all loads and baselines | 0.890 | | 1.003 | ≤ 1.05 |
| Small flows beside elephants, p99 / idle p99 | 1.31 | 1.34 | 1.34 | ≤ 4 |
| Spine or aggregation switch killed or paused, rise of p99 (periods) | -0.11 | | 0.26 | ≤ 11.5 |
| p99 of each flow's own rise (periods) | 3.0 | | 4.5 | |
| step / surviving bound | 1.007 | 1.008 | 1.009 | ≤ 1.20 |
| Steady 50% and 75% load, and a lone flow: 90%/50% violations | 0 | 0 | 0 | 0 |
| Probes 10x staler, step / normal step | 1.001 | 1.003 | 1.006 | ≤ 1.10 |
| on the asymmetric fabric | 1.007 | 1.008 | 1.012 | ≤ 1.10 |
| Bytes retransmitted without faults (%) | 0 | 0 | 0 | ≤ 0.1 |

In the simulator (`--simulate --rows asymmetric`, commit 7f50da3), 6 of the seeds 101 to 200 exceed 1.20, the worst at **1.26**; the median is 1.08.

With 2:1 oversubscription (`--rows collectives --shape spine-link-rate=100Mbit`), no bytes are
retransmitted:

| Step / bound | Min | Median | Max | Target |
|---|---|---|---|---|
| Permutation | 1.032 | 1.034 | 1.047 | ≤ 1.10 |
| Ring all-reduce | 1.040 | 1.042 | 1.045 | ≤ 1.10 |
| All-to-all | 1.040 | 1.040 | 1.042 | ≤ 1.10 |

A flowlet counts as whole if it never reached `elephant_threshold`.

| Row | Flowlets whole | Packets resequenced | p99 wait, worst run |
|---|---|---|---|
| Permutation | 26% | 78% | 2.9 ms |
| Storage | 95% | 19% | 5.8 ms |
| Small flows beside elephants | 86% | 65% | 1.5 ms |
| Switch failures | 94% | 43% | 16 ms |
| Oversubscribed collectives | 99.7% | 53% | 8.2 ms |

#### Herding

`--rows herding`: percent from a spine's fair share, over 10 periods, in the worst of three seeds. The
targets are 20 for the peak and 10 after 30 periods.

| Case | `small`: peak | After 30 periods | `medium`: peak | After 30 periods |
|---|---|---|---|---|
| Step from 20% to 95% | 1.9 | 1.9 | 4.0 | 4.7 |
| A spine returns | 6.0 | 2.2 | 5.0 | 2.5 |
| A spine returns, small flows | 8.2 | 2.9 | 6.7 | 4.2 |
| A plane returns | 3.6 | 2.9 | 7.0 | 2.3 |
| Bursts every period | 7.1 | 7.9 | 6.4 | 6.4 |
| every 3 periods | 2.6 | 2.8 | 1.9 | 2.0 |
| every 10 periods | 3.1 | 3.4 | 2.6 | 2.7 |
| every 30 periods | 4.1 | 4.1 | 3.9 | 4.2 |

#### Larger shapes

| Permutation, three seeds | Step / bound (≤ 1.10) | Over `ecmp` | Over `hula` | Target |
|---|---|---|---|---|
| `--preset medium` (112 switches, 50 Mbit/s) | 1.038 to 1.054 | 2.95 to 3.91 | 3.04 to 3.93 | ≥ 2.5 |
| Reference shape, 1 Gbit/s, 1 ms probes, **simulated** | 1.038 | 4.9 to 5.9 | 4.9 to 5.9 | ≥ 4 |

On that simulated fabric, herding peaks at 5.6%, and settles within 4.3%. The
command takes over an hour on 10 cores:

    bench/tail_latency.py --simulate --preset reference --shape link-rate=1Gbit --set probe_period=1ms \
        --set batch_interval=50us --rows speedup,herding --policies suvi,ecmp,hula --jobs 12

#### Against the first working version

`--rows collectives,asymmetric --policies suvi`, alternately, with seeds 1, 2 and 3; step / bound.

| Workload | Commit 2484a3b | Commit 91cac50 |
|---|---|---|
| Permutation | 1.068, 1.065, 1.063 | 1.037, 1.043, 1.038 |
| Ring all-reduce | 1.091, 1.066, 1.085 | 1.041, 1.039, 1.043 |
| All-to-all | 1.015, 1.025, 1.030 | 1.010, 1.011, 1.009 |
| Asymmetric permutation | **1.318**, **1.309**, **1.534** | 1.108, 1.135, 1.176 |

#### On a contended host

The targets need cores that run when asked. The vCPUs waited 4 s in all for the host during the runs on `small`, and 60 s
during those on `medium`. With a wait of 1,434 s, [an earlier commit](baseline.md#on-a-contended-host) missed 18 targets.

### Faults

`bench/fault_tolerance.py`, commit 91cac50, on `medium` (10 ms probes), one seed. Every target is met, although the
vCPUs waited 281 s in all for the host.

| Scenario | Result | Slowest failover (≤ 10 periods) |
|---|---|---|
| 300 link, aggregation and spine faults at 70% load | 0 of 15.8 million packets missing | 5.6 (56 ms) |
| The same with ToR faults | 42,471 missing, within the stated exceptions; 49,121 counted as unconfirmed | 5.5 (55 ms) |
| Spine paused for 2 s | None missing or reordered; `hula` without ordering reorders 1,309 | |
| Killed spine; paused aggregation switch | Promises hold | 1.9 (19 ms); 2.7 (27 ms) |
| One-way cuts; one uplink left | Promises hold | 4.9 (49 ms); 3.0 (30 ms) |
| No common plane; no common spine | Promises hold | 5.0 (50 ms); 5.0 (50 ms) |
| 64-entry tables, 100,004 flows | 676,950 packets hashed, none missing; balancing resumes 11 periods after a restart | |
| Dead rack; host that never reads | Other hosts' p99 changes by at most 0.1% (≤ 10%); senders stall 0.30 s; 0.51 s (≤ 5 s) | |

### The reference fabric on one machine

`bench/reference_fabric.py`, commit 91cac50: 832 switches, 4,096 hosts, 50 ms probes, 25 ms batches. `up` takes 1.4 to
2.3 s (target 10 s), `down` at most 0.5 s idle and 0.7 s after load (target 3 s), and idle switches use 0.64 GB.

Each run lasts 60 s, with over 4 million flows sending at once, load between 20% and 95%, and 12 fault events
(`--measure swing` or `bursty`, `--link-rate`). The swings at 5 Mbit/s have `--seed` 1, 2 and 3. All five promises
pass in every run of this table, and no packet is missing.

| | Swing, 5 Mbit/s | Bursty, 5 Mbit/s | Swing, 6 Mbit/s | 7 Mbit/s | 10 Mbit/s | Target at 5 |
|---|---|---|---|---|---|---|
| `cpu_limited` | no | no | yes | yes | yes | no |
| Share of the run that switches were late (%) | 0.7, 1.2, 0.4 | 1.2 | 24 | 37 | 74 | |
| The vCPUs' wait for the host, in all (s) | 4, 10, 6 | 1 | 3 | 3 | 1 | |
| Slowest failover (periods) | 4.9, 5.2, 5.4 | 4.9 | 6.1 | 5.0 | 5.9 | ≤ 10 |
| Peak throughput (Gbit/s) | 20.0, 20.1, 19.8 | 20.0 | 23.6 | 27.3 | 32.6 | about 19 |
| Achieved / offered load | 100% | 100% | 100% | 100% | 90% | |
| Longest delivery gap (s) | 1.1, 0.7, 1.8 | 0.7 | 1.1 | 1.9 | 3.9 | |
| Bytes retransmitted (%) | 0.02, 0.03, 0.02 | 0.03 | 0.13 | 0.37 | 1.06 | |
| Peak switch memory (GB) | 3.2, 3.5, 3.2 | 3.3 | 5.7 | 7.5 | 11.3 | < 8 |
| Probes, largest share of a link | 0.8% | 0.9% | 0.6% | 0.6% | 0.6% | ≤ 2% |
| Probes per period (MB) | 1.5 | 1.7 | 1.6 | 1.8 | 2.2 | 2 |
| Peak table occupancy | 2.2% | 100% (64 entries) | 2.6% | 3.4% | 8.3% | |

At 5 Mbit/s, cells with one value give the worst run. That rate is at the limit of this machine.

The inter-pod permutation at full load (`--measure permutation --step-s 6`) takes 1.12, 1.26 and 1.20 times its bound
with three seeds, and is 5.45, 4.86 and 4.27 times faster than under `ecmp` (target 3). All three runs are
**`cpu_limited`**, which also counts the time in which a switch throttles. Probes take at most 0.9% of a link and 1.9 MB per period.
Six more runs under `suvi` alone take 1.08 to 1.13 times the bound, and four of them are **`cpu_limited`**.

#### The reference fabric on a contended host

The same commands on the same commit, while the host was contended. Only the start of the longer runs' output was
kept, so their other figures and verdicts are unknown.

| Run | The vCPUs' wait (s) | Result |
|---|---|---|
| Swing, 5 Mbit/s, seed 1 | 1,156 | **2 of 4,073,728 flows incomplete** after 83 s. No verdict or drop reason was kept |
| Seeds 2 and 3 | 661, 640 | 73 s each. No packet is missing, and `order` passes |
| Bursty, two seeds | 543, 412 | 71 and 69 s. No packet is missing; `balance` is not exercised, and the other promises pass |
| Swing, 6 Mbit/s | 734 | 81 s. Every flow completes |
| 7 Mbit/s | 271 | 63 s. No packet is missing; `balance` is not exercised, and the other promises pass |
| 10 Mbit/s | 447 | Over 93 s. The outcome was not kept |
| Permutation, three seeds | 30, 59, 120 | 1.27, 1.54 and 1.82 times the bound; 4.05, at least 3.9, and **2.82** times faster than `ecmp`. No packet is missing. Probes take up to 1.8% of a link and **3.2 MB** per period |

## Performance on several machines

These figures are from real switch processes on separate **small virtual machines joined by tunnels**
(AMD EPYC, Linux 7.3, 4 GiB for each core, round trips of 1 to 3 ms). The tunnels use the machines' own
cores, and processors differ by up to a factor of 2, so the slowest machine sets each limit. Physical
servers will give other figures. Each row is one run, on commit `91cac50`.

### Method

Every machine runs these commands with a shared key file, as in [Several machines](../docs/machines.md):

```sh
suvi generate --preset reference --link-rate 5Mbit --machines "$machines" --explicit \
  --set probe_period=5ms --set batch_interval=2.5ms > fabric.yaml
suvi workload swing --topology fabric.yaml --duration 24s --period 4s --open-flows 4000000 > flows.csv
suvi up fabric.yaml --machine $machine
suvi run --flows flows.csv --faults faults.csv --output-dir result --machine $machine --start-at $start
```

`suvi report` merges the results. The load swings between 20% and 95% every 4 s. Clocks are set to
within about 2 ms before a run. A machine's fault is a set of fault rows with one time: `kill` or `pause` for
each of its switches, or `cut` for each link that leaves it.

### The reference fabric on 96 machines

Each pod has a machine with 8 cores, and each spine one with 3 (the `machine` and `port` keys in
`fabric.yaml`). The underlay's MTU is 60,000. In every run over 4 million flows are sending at once.
The load is 95% from 4, 12 and 20 s on.

| Time | Fault |
|---|---|
| 2.5 s | A spine machine is killed |
| 6.5 s, 10.5 s | A second spine machine is paused, and a third cut off, for 1 s |
| 14.5 s, 18.5 s | A pod machine is paused, and another cut off, for 1 s |

`order`, `accounting` and `failover` pass in every run. All rows ran on one set of machines.

| Link rate | Probe period, batch interval | Packets | Peak load | Slowest failover, periods | `balance` | Retransmitted bytes | Longest delivery gap, s |
|---|---|---|---|---|---|---|---|
| 5 Mbit/s, `cpu_limited` | 5 ms, 2.5 ms | 37.7 million | 18.9 Gbit/s | 6.2 | Pass | 7.5% | 33.9 |
| 5 Mbit/s | 5 ms, 2.5 ms | 35.4 million | 19.1 Gbit/s | 6.4 | Pass | 2.4% | 3.8 |
| 5 Mbit/s | 5 ms, 2.5 ms | 35.4 million | 18.8 Gbit/s | 6.4 | **Fail**, twice on one link | 1.8% | 2.3 |
| 10 Mbit/s (a) | 10 ms, 4 ms | 55.8 million | 37.1 Gbit/s | 4.2 | Pass | 4.9% | 16.9 |
| 12 Mbit/s | 20 ms, 6 ms | 63.3 million | 46.9 Gbit/s | 5.4 | Pass | 0.5% | 3.0 |
| 15 Mbit/s | 20 ms, 6 ms | 74.8 million | 56.2 Gbit/s | 6.4 | Pass | 0.9% | 2.3 |
| 20 Mbit/s | 20 ms, 6 ms | 99.0 million | 69.1 Gbit/s | 7.0 | Pass | 2.1% | 6.5 |

(a) A pod machine is killed at 6.5 s and restarted at 10.5 s, instead of the two faults of 1 s on spines. The 36,928 packets lost
with its ToRs are counted as `unconfirmed`, or were unread on their ports. The other runs lose no data.

With 20 ms probes only 4 windows are steady, against 36 to 209 in the other runs.

**5 ms is too short for these machines.** Links go down 12,000 to 72,000 times in a run, against 1,000 to 1,900 with 20 ms, which includes the
faults. The link that broke `balance` was on the pod machine whose links went down most, 2,871 times. A slow machine does
the same at a high link rate: on another set of machines, [one of three runs](failure-detection.md#a-lease-for-sending) at 15 Mbit/s failed `balance`.

#### Faults of the machines themselves

In one run with 5 Mbit/s links, 10 ms probes and 90 to 95% load (`--low-load 0.9`), a pod machine was frozen for 1.5 s with its traffic hosts, and the network
cut off a spine machine and another pod machine for 2 to 4 s. A spine machine had lost power just before the load began.
All 41.9 million packets arrived in order, and `accounting` passed. The run was not `cpu_limited`, and 0.8% of the
bytes were retransmitted. `failover` is not exercised, because `suvi run` does not know the
times of such faults; [the independent check](independent-check.md#eight-machines) covers them on 8 machines.

### One machine for each switch

The reference fabric on 832 machines with one core each, with 2 Mbit/s links, 20 ms probes (`batch_interval` 8 ms), and 1 million open flows
for 16 s. At peak load a spine is killed, an aggregation switch and a ToR are paused, and a spine's links are cut.

| Figure | Value |
|---|---|
| `order`, `accounting`, `failover` | Pass |
| `balance` | Not exercised: 16 unplanned pauses left no steady window under load |
| Packets | 9,472,772, none lost or reordered |
| Failover | 1.9 periods in the median, 5.1 at most |
| Peak load | 7.7 Gbit/s; `cpu_limited`, because the slowest switch was late for 34% of the run |
| Retransmitted bytes | 0.7% |

### A 1,500-byte underlay

The `small` preset with 10 Mbit/s links, 10 ms probes and a `batch_interval` of 2 ms, on 8 machines with 4 cores each, in the
default placement. Hosts keep their MTU of 1,500, so records span datagrams. The load swings as above, with 10,000 open flows. The *impaired*
network has 1% loss, 10% of datagrams 10 ms late, 1% duplicated, and 2 ms of jitter.

No run loses, reorders or duplicates a packet, none is `cpu_limited`, and `order`, `accounting` and `balance` pass in all.

| Conditions | Packets | Retransmitted bytes | Achieved share of the offered load |
|---|---|---|---|
| A kill, a restart, a wipe, a cut, a one-way cut and a pause. `failover` passes, in 5.0 periods | 748,858 | Not recorded | 100% |
| Impaired | 748,882 | 6.9% | 97% |
| Impaired, with `uniform --load 0.7 --duration 12s` instead of the swing | 458,522 | 7.3% | 100% |
| Impaired. Just after the start, clocks are set up to 4 s apart; later two are stepped by an hour | 748,876 | 7.0% | 97% |

The verdicts [need clocks that agree](../docs/machines.md) at the start; the switches do not.

## Performance of the tools

`bench/growth.py` prints these tables in about three minutes. It needs 5 GB of memory and 3 GB of
temporary files, and `--measure` selects one table. The figures are from commit 91cac50 on an
otherwise idle 32-vCPU AMD EPYC virtual machine with Linux 6.18.

### Growth to ten times the input

Each row is one run at each size. Memory is the peak resident size,
and CPU is user and system time. The script fails on a factor above 15.

| Command and usual input | CPU, s | At 10x | Factor | Memory, MB | At 10x | Factor |
|---|---|---|---|---|---|---|
| `generate --explicit`, 6,144 links | 0.02 | 0.05 | 2.2 | 17 | 22 | 1.3 |
| `validate`, 6,144 links | 0.09 | 0.70 | 8.0 | 26 | 118 | 4.5 |
| `workload swing`, 4,096 hosts and 4 million flows | 2.41 | 33.54 | 13.9 | 274 | 3,319 | 12.1 |
| `validate`, 4 million flows | 1.58 | 17.58 | 11.2 | 460 | 4,699 | 10.2 |
| `run`, 400,000 flows in 5 s | 4.22 | 39.91 | 9.4 | 104 | 853 | 8.2 |
| `report` of that run | 0.31 | 3.08 | 10.1 | 89 | 734 | 8.3 |

The larger fabric has 61,440 links and 39,936 hosts. `run` uses real switches of the `small` shape, for ten
times as long at the same load, and its figures leave the switches out. The script cannot see a peak below
its own size, 17 MB.

`report` also takes time for each link that was over 90% in a window. Merging 96 machines' results with 4 million
flows and 2.8 million such entries (1 GB of synthetic files) takes 15 to 19 s and 1.7 GB, mostly to parse JSON
(measured separately, on an earlier commit and 8 shared vCPUs).

### Loading 4 million rows

| Flow file | Wall time of `validate` in three runs, s (target: under 3) |
|---|---|
| As `workload` writes it | 1.5, 1.5, 1.5 |
| Every field quoted, and ids such as `replica-123` | 1.8, 1.8, 1.8 |

### Input beyond the limits

The script exceeds the size limits of [topologies](../docs/topology.md#limits) and [flow files](../docs/workloads.md), and the flow
limit in nine generators. Each command exits with status 2 and names the limit. That takes under 0.2 s, except
for a file of over 100 million rows, which takes 1.6 s to read.

## What a switch costs

Single runs of `switch-bench` on a 32-vCPU AMD EPYC virtual machine, from a build without exact wire timing and adaptive batching.

### The CPU of a whole fabric

```sh
build/bin/switch-bench fabric
build/bin/switch-bench --duration 3s fabric --preset reference
```

Every host sends 1,400-byte payloads in 1,000 flows to the host half the fabric away. The benchmark records each link's bytes
and each switch's CPU affinity. It then replaces the switches with processes that, once per tick, drain a UDP socket, send those
bytes on each link, and echo their hosts' frames. The hosts' CPU is counted in neither. The bound counts no loss, and its
echoed frames are still in the cache, so both errors favor it. `--pods N` runs a slice of the preset. The whole `reference`
command takes about 40 s, since it starts 832 processes five times, and prints each phase to standard error.

| Preset | Load | Switches, cores | Bound's tick | Bound, cores | Ratio | Goal |
|---|---|---|---|---|---|---|
| `small` | Idle | 2.13 | 0.5 ms, the batch interval | 4.12 | 0.52 | 1.25 |
| | | | 5 ms, the probe period | 0.48 | 4.46 | |
| `small` | 60% | 7.71 | 0.5 ms | 5.66 | 1.36 | 1.5 |
| `reference` | Idle | 3.46 | 25 ms, the batch interval | 4.29 | 0.81 | 1.25 |
| | | | 50 ms, the probe period | 2.23 | 1.55 | |
| `reference` | 60% | 14.71 | 25 ms | 8.06 | **1.83** | 1.5 |

The excess of the loaded `reference` fabric is [cache misses](cache-misses.md).

An idle switch sends only once per probe period, but wakes for its neighbors' probes. It therefore costs less than a process that
sends in every batch interval, and more than one that wakes only once per period.

### Link rate and delay

```sh
build/bin/switch-bench link
```

The delay is the median, from host to host, of 101 single packets on an idle link. The rates are those of one saturating flow of
1,400-byte payloads. Nothing was retransmitted in any row.

| Link | Delay | Batch interval | Measured delay | UDP payload on the wire / rate | IP bytes at the host / rate |
|---|---|---|---|---|---|
| 5 Mbit/s | 0.1 ms | 20 ms | 27.05 ms | 1.003 | 0.980 |
| 100 Mbit/s | 0.1 ms | 1 ms | 1.21 ms | 1.000 | 0.977 |
| 100 Mbit/s | 10 ms | 1 ms | 10.17 ms | 1.000 | 0.977 |
| 1 Gbit/s | 1 ms | 0.2 ms | 1.16 ms | 1.000 | 0.977 |
| 100 Mbit/s behind a 1 Gbit/s link and a transit switch | 0.1 ms | 1 ms | 1.63 ms | 1.000 | 0.975 |
