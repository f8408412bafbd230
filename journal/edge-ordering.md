# Order and delivery at the edge

## Problem
An idle gap is a guess: a paused switch holds packets for longer than any gap. With
`unsafe_disable_ordering`, plain `hula` reordered 5,639 packets around one spine that was paused for 2 s
(`medium`, real processes). Order has to come from the edge, with no state for each of 4 million flows.

## Decisions
Options without numbers were reasoned about and not built.

| Question | Options | Choice and reason |
|---|---|---|
| When may a packet go to the host? | Once its predecessor is written; once it is queued | Queued. Waiting for the write would leave one packet of each flow in the port's queue, and could not fill a batch |
| Scheduling at the egress | FIFO; fair across channels; fair across flow hashes | Flow hashes, with the ingress's queue class. On `small`, one small flow in 16 shares a channel with a given elephant, which is enough to set a p99 |
| A host disconnects with packets queued | Purge and have them resent; keep them | Keep. Purging breaks order: with two flows in one tail slot, a written packet of one can vouch for a purged packet of the other |
| Timer for a packet that was reported received | Resend it; ask for a report | Ask. Packets wait at a busy host port for many round trips, and resending them would count as loss |
| An idle channel whose egress ToR restarted | Wait for a refusal; follow the probes | Follow the probes while nothing is outstanding. Otherwise the first packets to a ToR that restarted long ago are lost |
| Resend at once when the first link fails | Yes; leave it to the timers | Timers. The reorder window expires before the dead interval does, and after a false suspicion this rule resent a whole window. Its list walk was 18% of an overloaded ToR's profile |

## Failure: giving up by time alone
The first rule gave packets up after `hold_timeout` without progress. On the reference preset under CPU
overload, with no fault at all, that lost 821 packets in one run and 2,666 in another, and 100,000
when one machine of 96 was paused for 1.5 s. The destinations were alive; the fabric was only slow.
A channel now gives up only while its rack is unreachable or its host reports that it takes nothing.
The same runs then lost nothing.

Two things fed those collapses. Round-trip samples above a limit were rejected, so a long queue was
never learned; they are now clamped to four times the estimate. And 4,096 channels each retried at an
even pace, outside their windows, offering 147 Mbit/s to a rack that takes 40; retries now back off
from the third on.

A third loss, 206 packets on a saturated machine, fitted one old report of a briefly blocked host followed by
silence; a test reproduces that, and giving up now takes a recent report. An equally overloaded run
(3,551 unplanned pauses against 3,036) then lost none of 75.6 million packets. Merely slow channels also stopped
using the hold buffer, which had grown overloaded ToRs by megabytes each. The cost: a sender's other flows now
wait behind a reachable but very slow rack (19,000 packets against 49,000, with one rack at 50 kbit/s).

## Failure: truncated reports
A report holds 256 runs, and a full one was not used for loss detection at all. A saturated channel with
thousands of flows fills every report, so it repaired one packet for each retry timeout, and throughput
fell to nothing. Full reports now count up to their last run.

## Failure: linked lists
Sent packets and held packets were each one intrusive list, walked for every acknowledgment or arrival.
That is free with 30 packets in the cache, and ruinous with 400 on a core that 26 switches share: in a
line-rate permutation on the reference preset, four such walks were 33% of the machine's samples.
Lateness then lengthened the lists. Now unreceived packets have their own list, and held packets an
array indexed by sequence; no function of the edge is above 2%. Together with the scheduler weights
(`scheduler-weights.md`) and the grant below, the step went from 15.6 s to 12.3 s, retransmissions from
3.4% to 0.15%, and memory from 7.9 to 4.7 GB. These three were not timed apart.

## Failure: equal grants
The egress port divided its buffer equally among active channels. With dozens of one-packet channels
active, an elephant got a few packets for each round trip. A grant now includes what others leave unused.

## Late findings

The first two rows are **simulated**.

| Found by | Fault | Change |
|---|---|---|
| 1 of 30,000 sweep seeds | With 25% loss on every path, a delivered packet was still unconfirmed after 11 s. It looked stuck, but the number of retries was geometric with the expected ratio of 0.44: only 14 fitted | Backoff stops at 4 timeouts instead of 16 while probes show room. Short intervals everywhere had caused the collapses above |
| 1 of 100,000 campaign seeds | With more gaps than a report has runs, packets were reported late, and that time counted as their round trip. The retry timeout then grew as fast as time passed, and the oldest packet was never resent | Such packets give no sample. 300,000 seeds then passed |
| The independent client, with 112 switches on one core | Packets were dropped for `hold_timeout` without a fault. In 14 instrumented runs it happened once: a report said that the host was blocked, no other arrived for 5 s, and one check then found no route | An outage gets the whole timeout from when the route was last seen |
