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
