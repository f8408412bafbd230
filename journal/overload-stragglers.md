# A step's last flows under a shortage of CPU time

## Problem

[The time breakdown](time-breakdown.md) showed a step on `reference` at 3.1 to 4.4 s, where 0.4.0 took 2.6 to 3.1. Half of the racks were done almost as early as before. A handful of single flows then kept sending for another second,
on idle cores and without a retransmission. Goodput, which [the overload limits](overload-service-limits.md) were tuned for, does not show that.

`suvi simulate --cores` reproduces it. Both limits set a share from that share's own service: a port's limit from what the port delivered, and a rack's window from that rack's round trip. But on shared cores a round trip mostly waits for others'
packets. A path that is a little later than the target therefore shrinks in every round trip, down to the additive term, while the others keep their rates.

## Options

**Simulated** all-reduce of 1.93 s on slices of `reference`, one seed; the last flow and the median, in s:

| Variant | 6 pods on 2 cores | 4 pods on 1 core |
|---|---|---|
| Before | 4.98, 3.24 | 6.46, 4.34 |
| No port limit | 3.43, 3.34 | 6.12, 4.28 |
| No rack window | 3.86, 3.35 | 4.87, 4.65 |
| Neither, which [doubles the memory](overload-service-limits.md#each-change-by-itself) | 3.43, 3.34 | 4.62, 4.54 |
| A larger additive term for racks: the ToR's least flight, divided among its busy racks | 5.08, 3.33 | 6.49, 4.58 |
| ... and a port gets the service of the ToR's best port | 3.51, 3.35 | 5.61, 4.57 |
| ... or of its mean port | 3.66, 3.36 | 6.50, 4.61 |
| Both additive terms at a quarter of the ingress buffer | 3.49, 3.34 | 4.65, 4.54 |
| The mean port, and each rack may have the ToR's mean flight | 3.91, 3.36 | 5.78, 4.63 |
| **The mean port, and no rack size while the ports are limited** | **3.61, 3.36** | **4.81, 4.62** |

The large additive terms are as good here, but they would end the bound toward a rack that is late alone. The best port would let one host with local traffic lift every port's limit, whereas the mean at most doubles their sum.
The mean flight failed because the windows also differ between ToRs.

On four smaller shapes that were not used for tuning, the last flow went from 2.51 to 2.04, 2.80 to 2.63, 2.61 to 2.66 and 2.06 to 2.15 s. So in three of them another cause remains, which was not traced.

On 32 real cores the long tail fell from 1.0, 0.3 and 1.2 s to 0.3, 0.4 and 0.4; that of 0.4.0 is 0.1 to 0.3. The step took 3.4, 4.5 and 3.6 s against 0.4.0's 3.4, 3.0 and 3.0, so what remains is CPU time. The hypervisor withheld 12% of the slowest run.

**Cost:** of 64 seeds of the campaign's `overload` variant, 9 fail instead of 7. The two new ones take one or two healthy links down, with about the same goodput; one has the same resent share as before.

## Losses make the remaining stragglers

The test of this entry passed with some seeds and commits, and failed with others: over 16 seeds, the last flow took up to 1.35 times the median. Wrong guesses, each tried: a larger additive term for the ports (no change),
windows that collapse after a loss (they did not), and ToRs that get fewer batches (all got 25 a second; reading further ahead made the step 8% longer).

A trace of every record showed that each late rack had retransmitted. The simulator's sockets hold one period of their link, like those of a stock kernel, and overflow when a batch takes two. With five periods, as the daemon requests,
the last flow is within 3% of the median. A loss then cost three round trips, during which its port stood still, and one link lost copies for the whole step:

| Simulated, 16 seeds; the median flow takes 1.85 s | Last flow, mean | Worst ratio to the median |
|---|---|---|
| Before | 2.23 s | 1.35 |
| **All four changes** | 2.08 | 1.20 |
| Without: a link whose receiver's socket overflows counts as full | 2.16 | 1.24 |
| Without: a copy that is overtaken by 5 P is lost at once | 2.14 | 1.23 |
| Without: packets that have arrived behind a lost one leave their port's limit | 2.16 | 1.31 |
| Without: a request waits for the longer of the round trip and 5 P, not for their sum | 2.17 | 1.27 |

**The second and the fourth change were taken back**, since they had been judged only in the simulator. On 32 real cores, paths lag each other by more than 5 P, and those copies are not lost. The reference swing at 7 Mbit/s, alternating, with under 1 s of stolen time in each run:

| Timers | Resent, % | µs a packet | Until the last packet, s |
|---|---|---|---|
| Shorter (096cfacb) | 15.1, 5.2, 10.4 | 27.5, 21.5, 24.6 | 13.6, 10.4, 11.4 |
| **As before** | 1.3, 0.7, 0.9 | 22.6, 22.0, 22.6 | 10.9, 11.0, 10.4 |

The price was in the simulator, whose sockets do overflow: one of 28 `overload` seeds fell to 68% of its best goodput again.

**Both changes now apply only for 32 batches after a neighbor has reported that its socket dropped this ToR's datagrams.** A machine whose sockets do not overflow keeps the longer timers. Simulated; the last two columns
are for the 23 of 32 seeds that resend over 0.05% at four times the nominal rate:

| Shorter after an overflow | Seed 24, % of its best goodput | Change of the goodput, mean | Range |
|---|---|---|---|
| Nothing | 68 | | |
| The time until an overtaken copy is lost | Not run | +2.7% | -1.7 to +11.5% |
| **That, and the wait before a request** | 82 | +3.2% | -3.4 to +11.5% |

On three busy real cores, with receive buffers of 60 KB and four times the capacity, three alternating runs resent 3.4 to 7.7% without the rule and 4.9 to 5.3% with it: 3.0 to 3.4% for each 1,000 counted overflows in both.
Their goodput was 154 to 188 and 156 to 180 MB/s. So the rule added no needless retransmission there, and its gain is below that noise.

A ToR learns only of overflows at its own neighbors. Passing on those of other tiers would need a flag in the reports, and seed 24 gave the same result with timers that were always short.

## Idle cores at the end of an overload

Two of 48 `overload` seeds reached only 74 and 78% of the best goodput, with as much of the CPU time. The guess was that the limits were too tight, but they never applied. Each host received at the same rate, whether two flows went to it or seven:
its socket held 147 frames, and its ToR wrote once in each interval, in which the link carries 350. The busiest hosts then finished last, on idle cores. A batch that fills a socket after 128 KB of output now exempts the next one from the budget, and both seeds pass.

## Wrong guess

That the windows and timers which followed the probe period made the tail. It stayed when they had been replaced.

## Limit

A ToR with a TAP port has no limit on that port, so it keeps its rack windows, and their stragglers. Dropping the windows there too was simulated with ports that count as TAP ports, on four pods at eight times one core's capacity:
15% were resent instead of 8%, and the step took 11.4 s instead of 8.9.

The ports' limits avoid stragglers mainly because they allow twice the rack windows' target, so that they bind later. The same for the windows was simulated on slices of `reference` on one core, with ports that count as TAP ports.
Cells are the last flow in s. Ranges are over two to five seeds; the median flow is in the heading.

| Sockets of 1 P, or of a stock kernel if larger | Permutation, 4 pods, 5 Mbit/s; 4.6 | 10 Mbit/s; 4.3 | 20 Mbit/s; 8.3 | 2 pods, 15 Mbit/s; 2.6 | All-to-all there; 1.4 |
|---|---|---|---|---|---|
| Stream ports | 4.85 | 4.57 | 9.54 | 2.9 to 3.5 | 1.5 to 1.6 |
| **TAP ports, unchanged** | 6.16 | 5.26 | 9.07 | 3.1 to 3.7 | 1.6 |
| No rack size | 4.70 | | 11.13, with 42% resent | | |
| An additive term of the flight's square root, or of 30% | 5.9; 6.0 | | 9.0; 9.4 | | |
| Twice the target | 4.70 | 4.89 | 9.02 | 3.2 to 4.4 | 2.0 to 2.3 |
| ... unless a socket has just overflowed | 4.70 | 4.89 | 9.49 | 3.2 to 4.0 | 2.0 to 2.3 |
| ... and only after 16 batches | 5.8 to 5.9 | 5.1 | | 3.2 | 1.6 |
| One limit for the ToR, the sum of its ports' | 4.7 | 4.6 to 5.0 | 9.4 | 3.6 to 3.7 | 1.6 to 2.3 |
| 70% of that | 5.3 to 5.4 | 4.8 to 4.9 | 9.1 to 9.4 | 3.3 to 3.5 | 1.5 to 1.6 |
| *Sockets of 5 P:* unchanged | 6.15 | 5.13 | 8.95 | 3.14 | 1.59 |
| *Sockets of 5 P:* twice the target | 4.70 | 4.91 | 8.84 | 3.02 | 1.52 |

Stragglers arise in the first round trips, and so do overflows. No report of one can come in time, so a variant that avoids the first causes the second wherever sockets are small. Loss timers that are always short did not repair that.
Twice the target also doubles the standing queue at a late switch, which every class waits in, and the resent share of 16 `overload` seeds rose from 5.4 to 7.7%. Others' delay outranks speed, so it was removed again;
it is in the commit "Give rack windows the ports' longer target in a general overload".
