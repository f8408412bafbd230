# A fabric that overcounted link loss excused its own `balance`

- **Found by:** a model's reading of the checker's journal.
- **Symptom:** An idle link was no alternative if its far end reported over 25% loss, true or not.
- **Cause:** The checker had only the switch's report.
- **Fix:** The emulated wire counts arriving datagrams. A report that those arrivals refute, at every clock offset of up to 250 ms, excuses nothing.
- **Failed attempts:** Leaving out the first and last 250 ms of the arrivals refuted only reports of over about 2 s. The offset shifts both ends alike.
- **Cost:** One addition for each datagram, and one number for each link between machines in every 10 periods. A short report beside a
  large step in the link's own traffic is refuted at only some offsets. If a window then breaks the rule, the verdict is `not_exercised`.
- **Test:** `UnderlayBalanceTest.ReportedLossThatTheArrivalsRefuteRemovesNoAlternative`, `ArrivalsRefuteAReportOfOneSecond`, `ReportThatOnlyAClockOffsetExplainsDoesNotPass`.
