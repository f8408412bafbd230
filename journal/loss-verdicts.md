# A loss fails unless its fault is on record

## Problem

In 0.5.0, `not_exercised` meant both "nothing was tested" and "packets were lost, and something may explain it". Both exit with 0. Three inferences led there: a stall of the traffic hosts, silent links between machines, and frames from before the run. The first two were added after failing runs, and each can be the defect itself: a switch that stops reading its wires looks like a partition.

## Stalls and partitions

| Option | Outcome |
|---|---|
| A fourth outcome, `undecided`, with its own exit status | Not built. It keeps the inference, and scripts that test for status 1 would still miss the loss |
| Pass, since the manual has an exception for a host that takes nothing | Rejected: the hosts of a run stall only because the machine is slow, which may lose nothing |
| **Fail, and name the stall or silence as the likely cause** | Chosen. `LossCauses` has only recorded faults |

The cost: a real partition that nobody logged fails a fabric that behaved as documented, if it lasts long enough for packets to be given up.

## Frames from before the run

A ToR that is stopped at the start has frames of earlier clients in its sockets. If it is stopped at the end too, they offset the run's unread frames in `accepted`. 0.5.0 judged again with the highest possible number of them, and called a failure that vanished `not_exercised`.

| Option | Outcome |
|---|---|
| Ask the port holders at the start | Not built: their count completes a dead ToR's interrupted read, so it cannot be used beside a paused one |
| Count the earlier packets that reached a host, less all that the ToRs held at the start | **A wrong guess.** The scripted test passed, and the real one failed with "confirmed 17 packets, but hosts received only 2". Held packets that had been written before the run are confirmed in it, and never arrive |
| The same without that subtraction | Rejected: each held packet that arrives could then hide a loss, with a `pass` |
| Confirmations in buckets that no flow of the run uses | Not built: with 1,024 flows there is none |
| **Subtract only the held packets that had not been delivered** | Chosen. The evidence has the ToRs' deliveries less their confirmations at the start |

A tester of this change, a model, then had the earlier frames given up toward a dead rack, which failed `accounting`. They now count too, if a logged outage of a rack that the run does not use explains them (`EarlierFramesMayBeGivenUpOnlyInALoggedOutage`).

The number of delivered packets is too low on a fabric with earlier `unconfirmed` packets that never arrived. The error is toward `fail`, and needs a ToR that is stopped at both ends of the run.

## The exemptions that remain

Each test plants a real violation beside the event, and expects `fail`.

| Exemption | Test |
|---|---|
| A ToR lost its state | `HiddenViolationTest.WipeHides*` |
| A ToR is dead at the end, and has unread or held packets | `EarlierFramesBesideUnreadOnesHideNoLoss` |
| Logged faults left no path for `hold_timeout` | `LoggedOutageTest`, whose second instances are too short |
| Packets were held at the start | `PacketsHeldAtTheStartHideOnlyAsManyDeliveries` |
| Other programs used the fabric | `OtherTrafficTest.LossesAreUndecidedOnlyUpToThePacketsHeldAtTheStart` |
| A step or a fault, for `balance` | `NoStepExemptsTwoHundredPeriodsInARow`, `NoFaultExemptsTwoHundredPeriodsInARow` |

**One machine's result** still gives `not_exercised` for a loss that a fault on another machine could exempt, and now says how many flows that is. Failing it would fail the survivors of every destroyed machine, whose merge passes.
