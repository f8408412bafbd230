# A very slow link delivered packets sooner than its rate allows

- **Found by:** a model's independent reading of the manual.
- **Symptom:** With a period of 1 ms, the first packet of 1,500 bytes crossed a link of 1 to 150 kbit/s in 65 ms, instead of 12 s to 80 ms (simulated).
- **Cause:** A record leaves at once, with its transfer time in its wire stamp. That time was limited to 64 P, and the wait behind earlier records so that both stayed within 128 P.
- **Fix:** Stamps are exact. The *receiver* holds a record whose ready time is over 10 P ahead, and shortens that wait in proportion if the link's rate rises. A flow then waits at most 10 P after the rate has returned.
- **Failed attempts:** Without the limits and without the hold, a stamp outlasts the return of the rate: a flow stood for 7.2 s on a link that was fast again. Holding the record at its sender was not built. Its budget would have to grow beyond the shaper's depth, the link would look stalled to the starvation rules, and the schedule remembers only 64 idle intervals, which 64 probes use up.
- **What remains, and why:** Probes and hellos need no budget, and on a link that they fill, records get [a further quarter](probes-fill-slow-link.md) of the rate. Such a link carries more than its rate in all, though its records alone never do. A wire that kept the rate would have to delay or lose probes. The link would then count as down, and an only path would deliver nothing, which ranks below a wrong time. Rarer probes have the same effect, since the dead interval is the promise. The remedy is a longer `probe_period`, which `auto` chooses for every link of the file; only `set-rate` or an explicit period gets here.
- **Tests:** `ImpairedLinkTest.PacketCrossesAVerySlowLinkNoSoonerThanItsRateAllows`, `PacketOnAVerySlowLinkArrivesSoonAfterTheRateReturns`, `WireTimingTest`.
