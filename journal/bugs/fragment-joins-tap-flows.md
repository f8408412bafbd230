# One fragment put all UDP between two addresses into one queue

- **Found by:** a model's independent test of host ports.
- **Symptom:** a small flow beside a UDP elephant lost 30% and waited 1.6 s, long after a single fragmented datagram.
- **Cause:** a fragment joined all flows that it could belong to, until the joined queue was empty, which the elephant prevented.
- **Fix:** a first fragment has ports, and later ones follow it by their IP identification. Only a fragment of an unknown datagram joins flows. Once it has left, the queued frames return to their own flows.
- **Cost:** a table of 64 datagrams for each port.
- **Test:** `TapInputQueueTest.SmallFlowPassesTheFragmentsOfAnother` and `FragmentOfAnUnknownDatagramOrdersFlowsOnlyWhileItWaits`.
