# A flood from behind NAT stopped other containers' control packets

- **Found by:** an independent tester, a model, in [the fix for such floods](masqueraded-port-flood-takes-all-turns.md), before its release.
- **Symptom:** one container sent 30,000 bulk datagrams to 5,000 ports of a host, at 20 Mbit/s. Another container's EF datagrams to that host then waited 16 to 17 s instead of 1 ms.
- **Cause:** every new flow with the flood's addresses and protocol joined its shared flow, which is one FIFO, whatever its class.
- **Fix:** a new flow joins the shared one only if that is empty or has its class. A flow that has frames there still follows them, so order is unaffected.
- **Test:** `FlowOfAnotherClassPassesAFloodOfManyPorts`. In the tester's case they now wait at most 4 ms (two runs).
- **Cost:** by reading, a simultaneous flood of another class between the same addresses has a turn for each port.
- **Open:** in the flood's own class, a new flow from behind NAT waits 17 s in this case, as in 0.5.0. Not attempted: after NAT, its headers look like those of one more port of the flood.
