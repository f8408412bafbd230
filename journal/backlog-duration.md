# How long a backlog stays one class lower

P is the probe period. Figures are **simulated** unless stated.

## Problem

[A backlog waited one class lower](classes-at-the-edge.md#backlogs) for four times its outage, which is what it needs at 80% load. At 95% it needs 19 times, and the rest delayed other racks' flows by over 10 P.
A longer fixed time had been rejected, since a host that always has data would keep the lower class for all of it.

## Options

Six racks at 95% load, a ToR's pause of 80 P, and an offer of 500 P. Each figure is the longest that a flow between two other racks outlasts its offer, in P, for six seeds. It is 3.3 without the pause.

| Time in the lower class | Delay |
|---|---|
| 4 times the outage | 12.2 to 18.0 |
| 20 times, for the paused rack's own hosts | 8.9 to 11.8 |
| 20 times, for the packets to that rack too | 2.0 to 2.2 |
| **4 times, and then while packets still wait, up to 20 times** | 2.0 to 2.2 |

The last needs no estimate of the load, since both ends record whether the backlog still exists:

| Backlog | It goes on while | It is not extended if |
|---|---|---|
| Of a port, after its own ToR's outage | A batch in every 3 P leaves the port's input waiting for its link or for a buffer | The port's ingress buffer was half full before the outage |
| Of a channel, after its destination's outage | Its queue has never been empty, and it sends in every 3 P | An account was congested before, or exceeds what a host can send during the outage |

A channel's hold buffer follows the same time. A demoted backlog that no longer had it would fill the ingress buffer, and pause the host's other flows.

## Wrong guess

That a send with more packets behind it shows a backlog. Any batch with two packets of a channel looks like that, so a unit test's backlog of ten times the outage stayed demoted for 20. An empty queue now ends the extension for good.

## Cost

A host that sends at its line rate without a break, and met no congestion before its ToR's outage, now has the lower class for 20 times the outage instead of 4. That matters only if other traffic arrives on its links meanwhile.
**Open:** from 95% load on, a backlog still outlasts the bound, since headers take a part of the spare rate. The offer of 500 P above had ended too early to show that. With one of 2,200 P (one seed):

| Load, % | 93 | 95 | 97 |
|---|---|---|---|
| Delay without the pause; with it, P | 2.2; 5.9 | 4.0; 42 | 38; 67 |

## A congested destination

`IncastBacklogReturnsToItsSizeBesideAnUncongestedFlow` stays open, and no change was tried. A congested destination has no spare rate, so its backlog shrinks only by as much as the ToR reads less from the host. A stream connection is one queue,
so that slows the host's other flows by the same factor, which the promise of 10 P forbids. A TAP port could drain one destination's queue alone, but its accounts do not yet know which flows can be paused.
