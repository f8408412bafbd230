# A fabric that overcounted link loss excused its own `balance`

- **Found by:** a model's reading of the checker's journal.
- **Symptom:** An idle link was no alternative if its far end reported over 25% loss, true or not.
- **Cause:** The checker had only the switch's report.
- **Fix:** The emulated wire counts arriving datagrams. A report that those arrivals refute, after allowing for clock error, excuses nothing.
- **Cost:** One addition for each datagram, and one number for each link between machines in every 10 periods. With clock error, only reports of over
  about 2 s can be refuted.
- **Test:** `UnderlayBalanceTest.ReportedLossThatTheArrivalsRefuteRemovesNoAlternative`.
