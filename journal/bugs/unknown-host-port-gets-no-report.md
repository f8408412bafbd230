# A ToR did not answer packets for a host that it did not know

- **Found by:** a model's independent test of several machines.
- **Symptom:** a machine missed an `apply` that added a host to one of its racks. Packets for that host stayed in custody for good, and in the end stopped their senders.
- **Cause:** the egress ToR discarded such records as malformed, and silence on a trusted route gives nothing up.
- **Fix:** it reports the port as disconnected, so the packets are given up after `hold_timeout`.
- **Cost:** none.
- **Test:** `GiveUpEvidenceTest.HostThatItsTorDoesNotKnowCountsAsDisconnected`.
