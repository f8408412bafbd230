# An incast across machines was abandoned while its data arrived

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** With no fault, 0 of 96 flows completed, about 2,000 packets were given up, and `order` and `accounting` failed.
- **Cause:** Only the receiver's machine knew that data still arrived. The senders abandoned their blocked flows. Their poll replies waited in the
  same ports, so the receiver's machine took theirs for dead and left on a fixed deadline.
- **Fix:** Any packet from a machine is a sign of life. A host whose data arrives late sends `kBacklog` to the other machines, where it counts as a
  local delivery does. Data is finite, so the run still ends.
- **Failed attempts:** Counting the ToR's `confirmed` as progress was rejected by reading: polls are confirmed too, so a port that is blocked for good
  would hang the run.
- **Cost:** Four notices to each machine in a silence timeout, from each host with a backlog.
- **Test:** `RemoteProgressTest`.
