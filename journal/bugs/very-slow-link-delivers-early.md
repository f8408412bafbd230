# A very slow link delivers packets sooner than its rate allows (open)

- **Found by:** a model's independent reading of the manual.
- **Symptom:** With a period of 1 ms, the first packet of 1,500 bytes crosses a link of 1 to 150 kbit/s in 65 ms, instead of 12 s to 80 ms. Ten packets together were never early from 20 to 400 kbit/s. With its probes, the link carried 300 to 460 kbit/s (simulated).
- **Cause:** A record leaves at once, with its transfer time in its wire stamp. That time is limited to 64 P, and the wait behind earlier records so that both stay within 128 P. Probes need no budget, and on a link that they fill, records get [a further quarter](probes-fill-slow-link.md) of the rate.
- **Fix:** Open. No design keeps the rate and delivers on a link that its probes fill, unless the probes become rarer, which makes the link count as down.
- **Failed attempts:** Without the limits, a stamp outlasts the return of the rate, which cannot shorten it: a flow stood for 7.2 s on a link that was fast again. Without the quarter, an only path delivered nothing. Both stalls rank above the timing. Holding such a record at its sender until it is nearly due would keep the stamps short and exact, and was not built.
- **Test:** `KnownIssueTest.PacketCrossesAVerySlowLinkNoSoonerThanItsRateAllows`.
