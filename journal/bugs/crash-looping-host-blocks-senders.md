# A host that kept connecting and leaving was never given up

- **Found by:** a model's independent test of custody.
- **Symptom:** a client connected for 50 ms every 3 s, and took no packet. Its senders' buffers filled, and all their traffic stopped for as long as that went on.
- **Cause:** each connection counted as progress, and restarted the give-up timer.
- **Fix:** a report for a disconnected host also counts the packets written to it. While that count stays the same, each packet is given up once it has waited for `hold_timeout`. A connection still restarts the ordinary timer, so a host that returns gets all younger packets.
- **Failed attempts:** the first version also counted time without reports, so two short absences around a 4.5 s cut dropped all packets. A gap of an eighth of `hold_timeout` now restarts the count; see `OutageBacklogTest.TimeWithoutReportsIsNoAbsence`.
- **Cost:** four more bytes in such a report.
- **Test:** `OutageBacklogTest.HostThatConnectsButTakesNothingLosesOnlyPacketsOlderThanTheTimeout`.
