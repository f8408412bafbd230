# A congested path counted as its host's absence

- **Found by:** a model's review of the code, and then a test on real processes.
- **Symptom:** A host read its port, but was away for 0.5 s in every 2 or 3 s. With `ecmp`, its flow shared an uplink that was slowed to 100 kbit/s. It lost over 100 of 150 packets as `host_disconnected`, and none if it stayed connected.
- **Cause:** Only a written packet or a gap in the reports ended an absence. Requests and reports passed, but every copy expired in a link's queue, so all the host's absences became one.
- **Fix:** An absence also ends if the host has been connected for a round trip, and the channel's oldest packet has not reached its ToR. The path is then at fault. A [crash-looping host](crash-looping-host-blocks-senders.md) is still given up, because that packet waits at its ToR.
- **Failed attempts:** None was built. Ending the absence with any report of a connected host would never give up a host whose connections are shorter than a round trip.
- **Cost:** Behind such a path, a crash-looping host is given up only once a copy has passed.
- **Test:** `OutageBacklogTest.TimeInWhichOnlyThePathDeliversNothingIsNoAbsence`.
