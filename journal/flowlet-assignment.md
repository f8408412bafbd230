# Assigning flowlets to hops

All figures here are simulated, on `small`. [The performance page](../docs/performance.md) has the ones
from real processes.

## Problem
The starting rule gives each hop a share (capacity times a damped multiplier, over load) and sends a new
flowlet to the hop furthest below it, counted for each rack. It balanced split elephants at once. With
whole flowlets it herded: under synchronized bursts every 1 or 3 periods, spines were 11 to 17% off
their fair share over 10 periods, against a goal of 10%.

## Options against herding
Largest deviation of a spine, for bursts every period and every 3 periods; one seed.

| Option | Every 1 | Every 3 |
|---|---|---|
| Fixed shares (no load feedback), credit for each rack | 15.4% | 5.4% |
| Fixed shares, plus one credit for each port over all racks | 7.9% | 2.1% |
| The same at four times the weight | 9.6% | 1.5% |
| That, and charging a flowlet's expected size when it is assigned | 10.1% | 5.1% |
| Port credit, with feedback from unsmoothed load | 9.8% | 11.8% |
| **Port credit, with feedback from utilization smoothed over 8 periods** | 9.3% | 4.0% |
| Smoothing the queue term too | 9.4% | 3.9% |

There were two causes. Flowlets for different racks chose independently and collided, which the port
credit cures. And the load feedback chased one period's noise, which the credits had already corrected,
so it corrected twice; smoothing cures that. Charging the expected size was the favorite beforehand, and
made things worse. Smoothing the queue term slowed the asymmetric step from 1.16 to 1.21 times the bound,
so it stays raw. What remains with bursts every period is the size of a whole flowlet: 25 packets, and
80 of them for each spine in a window.

Smoothing had a cost that showed only later: a returning spine looked idle for eight periods, and
overshot its share by 30% (4% before). Making the policy distrust a new hop changed nothing, because with
two spines in a plane the policy is not consulted while one is down. A link's smoothed utilization now
starts at 100% when its session comes up, which gives 5 to 7%, and 13 to 15% with whole flowlets.

A random search over 11 constants (22 points, six asymmetric seeds) found a flat optimum at 1.13 to 1.16.
It favored a longer queue horizon and a weak local-queue term. A strong local-queue term, which is
join-the-shortest-queue, gave 1.26: a weak plane's first link is the emptiest.

## Trade-offs
One setting at a time against the defaults, one seed. The steps are relative to their bounds; the
asymmetric column has three fault patterns. The bursts are 105 KB from every host, every 3 periods.

| Setting | Permutation | Resequenced | Wait p99, ms | Asymmetric | Bursts: spine deviation | Bursts: p99, ms |
|---|---|---|---|---|---|---|
| **Defaults** | 1.043 | 83% | 8.2 | 1.17, 1.20, 1.30 | 3.8% | 18.5 |
| `elephant_threshold=0` | 1.039 | 80% | 5.8 | 1.17, 1.20, 1.30 | 2.3% | 13.4 |
| `elephant_threshold=8KB` | 1.037 | 80% | 5.8 | 1.17, 1.19, 1.30 | 1.9% | 13.5 |
| `elephant_threshold=128KB` | 1.073 | 84% | 11.6 | 1.18, 1.23, 1.36 | 46.0% | 63.5 |
| `elephant_threshold=1MB` | 1.580 | 72% | 16.4 | 1.67, 1.62, 1.66 | 46.0% | 63.5 |
| `elephant_threshold=inf` | 2.108 | 3% | 16.4 | 2.21, 2.24, 2.25 | 46.0% | 63.5 |
| `elephant_flowlet_packets=2` | 1.044 | 78% | 8.2 | 1.17, 1.20, 1.30 | 3.4% | 19.1 |
| `elephant_flowlet_packets=4` | 1.039 | 73% | 8.2 | 1.18, 1.19, 1.30 | 4.1% | 20.0 |
| `elephant_flowlet_packets=16` | 1.090 | 67% | 11.6 | 1.26, 1.24, 1.34 | 9.1% | 25.3 |
| `elephant_flowlet_packets=64` | 1.544 | 47% | 23.2 | 1.61, 1.63, 1.85 | 22.6% | 47.4 |
| `share_gain=0.03` | 1.045 | 82% | 5.8 | 1.21, 1.24, 1.40 | 3.3% | 18.6 |
| `share_gain=0.125` | 1.042 | 82% | 8.2 | 1.19, 1.22, 1.34 | 3.4% | 19.1 |
| `share_gain=0.5` | 1.072 | 84% | 11.6 | 1.17, 1.19, 1.30 | 4.5% | 18.7 |
| `share_gain=1` | 1.248 | 83% | 23.2 | 1.27, 1.30, 1.34 | 4.3% | 18.7 |
| `congestion_control=dctcp` | 1.081 | 83% | 8.2 | 1.32, 1.35, 1.63 | 3.8% | 18.5 |
| `policy=hula` | 4.067 | 0% | 0.0 | 3.97, 5.38, 3.86 | 31.1% | 65.4 |
| `policy=hula`, `elephant_threshold=32KB` | 1.382 | 76% | 23.2 | 1.44, 1.48, 1.57 | 11.8% | 36.8 |

- **Splitting by itself** takes `hula` from 4.07 to 1.38; **the share rule by itself** gives 2.11; both give 1.04.
- **`elephant_threshold`**: lower is faster for bursts, and makes no difference to long steps. The default
  stays at 32 KB, at which nine storage flows in ten stay whole and need no resequencing.
- **`elephant_flowlet_packets`**: 1 to 4 are equal here, and 16 already costs 5%. A larger flowlet saves one
  `ChooseHop` for each packet, which was 0.7% of a loaded reference fabric's CPU, so the default is 1.
- **`share_gain`**: 0.03 reacts too slowly to asymmetry, and 0.5 and above oscillate on a healthy fabric.

## The `hula` baseline
It breaks ties at random. On an idle fabric all paths tie, and the published rule of keeping one best hop
would put every flow of a step on it, which would flatter the comparison.
