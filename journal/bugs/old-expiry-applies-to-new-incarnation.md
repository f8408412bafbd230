# An old expiry dropped packets for a ToR that had started empty

- **Found by:** a model's independent test of overload.
- **Symptom:** a host had once connected late. Long afterwards its ToR started empty, and about 200 packets were dropped with no wait before the host reconnected.
- **Cause:** a channel that followed the map to a new incarnation kept its give-up timer. Both incarnations reported a disconnected host with a progress count of 0, so the new report extended the old failure. The grant and the MTU were kept too.
- **Fix:** `IngressChannel::SetTarget` forgets all that the former incarnation reported, however the target changes.
- **Cost:** none.
- **Test:** `GiveUpEvidenceTest.HostOfANewIncarnationGetsTheWholeTimeout`.
