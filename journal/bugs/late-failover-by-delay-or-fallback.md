# Failover is late on long links and after a probe fallback (open)

- **Found by:** a model's reading of the promises.
- **Symptom:** With a link delay of 9 P, or once the probe period has fallen back, traffic takes a failed hop for over 10 configured periods (simulated).
- **Cause, on long links:** A cut behind the next hop is detected after the dead interval of 5 P, and the withdrawal then crosses the link in 9 P. A deadline of 10 P leaves 1 P to detect it, less than the gap between two probes, so every late probe would be a failure. From a delay of 10 P, no signal can arrive in time.
- **Cause, after a fallback:** The period falls back only once most round trips exceed 10 configured periods. On such a link, no sign of a cut in the outgoing direction can return by the deadline.
- **Fix:** None is possible on those links. Only a sender that uses no link without a proof younger than 10 P keeps the deadline, and there it would never send. Delivery outranks that.
- **Not proven impossible:** The longer period also applies to the switch's links that have short round trips, to neighbors that inherit it, and for 16 medians or more after the delay has ended. There the lateness is the price of [not renewing the overload](../overload.md), whose delay to all traffic ranks higher. A delay of under 9 P could be met with a shorter dead interval, at the price of false outages.
- **Beside a slow alternative:** A lasting round trip of 4 to 9.8 P on the only other path made no failover late, and neither did a jump to 9 P or less. A jump to 9.4 or 9.8 P within 1.5 P after a remote cut made it late by up to 9 P (simulated, four switches). Both links were down with the same grade, since a grade followed only the age of the last echo, and so the last resort took both until 20 P.
- **Fix, beside a slow alternative:** The delayed link's probes arrive again after half the round trip. An outage now counts as 2 P shorter while probes arrive, and otherwise as 2 P longer, so a cut link has the second grade after 8 P. After a cut of one direction, the end that receives nothing reports that grade. All 39 combinations of round trips of 9 to 9.8 P and leads of 0 to 3 P are timely (simulated). Lowering the grade once echoes return was rejected by calculation: that is at 13 P. A jump of one direction alone is still a cut until its first probe arrives.
- **Test:** `KnownIssueTest.FailoverIsTimelyOnLinksWithADelayOfNinePeriods` and `FailoverIsTimelyAfterTheProbePeriodFallsBack`; `LateFailoverTest.FailoverIsTimelyAsTheOnlyOtherRoundTripRisesToAlmost10Periods`.
- **On saturated machines:** `small` with a period of 1 ms, on three cores beside 30 busy loops, failed `failover` in 14 of 14 runs, by up to 68 P. With `max_probe_period` 0 and 20 busy loops, 4 of 4 passed within 7.7 P, and so did 5 of 5 at 3 ms beside 12. So the verdict is right, and the cause is the fallback.
