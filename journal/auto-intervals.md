# Choosing batch_interval and probe_period

## Problem
A switch pays for each datagram and wake-up, not for each packet, so a short `batch_interval` is
cheap on an idle machine and saturates a packed one. The probe period must also keep the dead
interval (five periods) above the machine's scheduling stalls. The targets on 32 cores are 250 µs and
5 ms for `small`, 2 ms and 10 ms for `medium`, and 20 ms and 50 ms for `reference`.

## Options
The measure is ports per core: link ends plus host ports, on the busiest machine. The presets have 8,
32 and 512 on 32 cores. These options were calculated, not run.

| Option | `small` | `medium` | `reference` | Verdict |
|---|---|---|---|---|
| Proportional, 39 µs for each port per core | 312 µs | 1.25 ms | 20 ms | `medium` has 1,024 ports; at about 15 µs each, they take 12 of the 32 cores |
| Proportional, 62 µs | 500 µs | 2 ms | 32 ms | Doubles the latency of `small`, and a 50 ms period would break the rule of two batch intervals |
| Interpolation between the three targets | 250 µs | 2 ms | 20 ms | Chosen |

No constant fits all three. The point for `small` has since moved to 500 µs (`window-control.md`), and that
for `reference` to 25 ms (`cache-misses.md`). With the interpolation,
`small` on 2 cores (128 ports per core) gets 6.6 ms and 18 ms.

## Further rules
- The core count is the affinity mask capped by the cgroup quota. A container with a quota of 2 cores
  on a 32-core machine otherwise gets intervals for 32.
- Machines that resolved `auto` from their own cores would disagree about the dead interval. Across
  machines `auto` therefore depends only on the file, and `suvi generate` writes the values out.
- At 5 ms, one 60-byte datagram per period is 96 kbit/s, a tenth of a 1 Mbit/s link. The period grows
  until that share is 2%.

## Links between machines
Ports per core gave a whole pod on 4 cores 5.8 ms batches and 17 ms probes. The tunnel's two processes then took 0.8 of a core for 12,000 datagrams a second each way, and
the hypervisor took 1.3 to 2.2 cores from the slowest machines. 96 real machines, one run each:

| Probes, batches | Mesh at 5 Mbit/s: median, p99, ms | At 10 Mbit/s | Training step / bound: median, worst | Idle cores of a pod's machine at 10 |
|---|---|---|---|---|
| 17, 5.8 ms | 38, 524 | 42, 1,090 | 1.16, 1.52 | 0.66 |
| **24, 12 ms** | 40, 121 | 35, 105 | 1.11, 1.14 | 1.53 |

Halving the interval bought 2 ms at best. A remote link now counts as 9 ports for the batch interval. That weight is fitted to these machines, and so is conservative for a real network
card. It also gave the better of two intervals for spread pods on 2 cores ([placement.md](placement.md#on-real-machines)). On 8 machines with a 1,500-byte MTU, `small` at 20 Mbit/s had
a median delay of 11.7 ms and a longest one of 49, against 11.9 and 64 with release 0.2.0.

The assumed core count went from 2 to 4, since the weight now holds the margin that the low count gave.

## More cores than the network can use
With `--cores-per-machine 8` the rule halved both intervals, and the swing at 15 Mbit/s broke `balance` although every pod's machine had 1.7 cores idle or more. The tunnel is the limit, and it gains nothing from them:
bare datagrams carried no more on these machines than on 4 cores. Links went down because round trips outlasted the dead interval, and the first violations were on detours. A remote link's weight now
grows with the cores beyond 4. One run each, on different sets of 96 machines:

| Probes, batches | Achieved load | Links that went down | Resent | `balance` violations | Bare datagrams at that rate, mean received |
|---|---|---|---|---|---|
| 12, 6 ms | 94.9% | 278,484 | 0.44% | 240 | 93% |
| **19, 9.5 ms** | 100% | 14,621 | 0.08% | 0 | 97% |

The second set was the faster one, so the change is not all of the difference. A server whose network card does scale with its cores now gets longer batches under load than it needs: 7.5 ms for a pod on 64 cores. It can set both intervals in the file.
