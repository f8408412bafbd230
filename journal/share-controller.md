# One controller for the shares

All figures here are **simulated**, on `small` unless stated.

## Problem
A multiplier had a floor of 1/64, and the balance promise allows no packet at all on a full path beside a half-empty one.
So a hop could be excluded, but only once its multiplier had halved, unless its traffic was sparse; it was readmitted late,
unless the others were full; and a cold hop's multiplier got a boost. That was 6 rules and 13 constants, all correcting the floor
([balance-after-faults.md](balance-after-faults.md) has the run behind each, and those are still tests).

## Options
A step proportional to the multiplier *plus an offset* reaches zero in finite time and leaves it again. Letting it go on to minus the offset gives
the delay before readmission for nothing. What remained was speed. Each row adds to the one before, without exclusion and boost.

| Step of the multiplier | Old rules' tests that fail | Asymmetric step / bound, 3 seeds | Peak herding when a spine returns |
|---|---|---|---|
| Before | None | 1.14 to 1.21 | 4 to 7% |
| Linear, with the offset | Sparse flow; refill of a cold path | 1.13 to 1.20 | 4 to 9% |
| Plus the square of the cost difference | Sparse flow | 1.14 to 1.19 | 4 to 10% |
| All of it times the intervals since the last update, up to 4 | Sparse flow, and 1 of 500 sweep seeds | 1.14 to 1.19 | 9 to 14% |
| Instead the cube, times up to 32 intervals | The slow link with stale probes | | |
| The cube of the difference in utilization only | None | 1.14 to 1.20 | **15 to 28%** |
| **The same, with no cube in the update after a route change** | None | 1.11 to 1.18 (longer steps) | 4 to 8% |

The cube leaves the damping of small differences as it was. A queue must stay out of it, because it is an integral already.
The herding came from a switch that had one spine left, made no choices, and then applied a hundred missed intervals to the load
of a link that had only just returned.

Weights of 30 and 60 pass every test, and 100 lengthens a 20 ms step. With the verdict tightened to 80% and 55%, to count near misses,
the old rules had 2 in 600 sweep seeds and the fifth option 1. On six pods of `reference`, p99 completion times of the swing, storage and a permutation are
within 0.1% of the old rules'.

## Result
13 constants and 6 rules gave way to 3 constants and 1 rule, and the controller is a function with its own tests.

## A returning spine, once sessions survived a pause
A link's utilization used to start at 100% with each session. When sessions began to outlive a pause, the link kept the value
from before it instead, and a returning spine took 27% too much (limit 20%). Letting the value tend to 100% while the link is down changed nothing:
it decayed again during the three periods in which the link is up and not yet trusted. It now tends to 100% until the link is trusted, and the peak is 6%, or 8% with small flows.
