# An `apply` that added racks on a full file system killed a ToR

- **Found by:** a model's independent test of operations.
- **Symptom:** the successor exited after the handover's commit. No later start worked, even with the former topology, until space was freed.
- **Cause:** the delivery log takes one record for each rack and port, and asked for that space only after the commit. By then the larger rack count was stored for good.
- **Fix:** the successor allocates those chunks before it answers, and refuses if it cannot. A start stores larger counts only once it has their space.
- **Cost:** none.
- **Test:** `CustodyTest.MoreRacksWithoutSpaceAreRefusedAndLeaveTheStateUsable`.
