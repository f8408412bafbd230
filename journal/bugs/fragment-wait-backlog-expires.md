# The backlog of waiting datagrams expired on a slow link

- **Found by:** a model's independent test of host ports.
- **Symptom:** at 2 Mbit/s, datagrams of 60,000 bytes were lost as `tap_overflow` when 64 TCP flows began.
- **Cause:** the [wait for the last fragment](shaper-classes-interleave-fragments.md) makes a whole datagram its flow's backlog. The flow's share then fell, and could not carry that within `hold_timeout`.
- **First fix:** up to 20 Mbit/s at the default MTU, where the shaper's turns are short, a port waits only if the guaranteed share, 1/64 of the link, carries the largest datagram within `hold_timeout`.
- **Failed attempts:** with that rule at every rate, 16 protocols lost 38 of 217 datagrams, uncounted, at 25 Mbit/s with a `hold_timeout` of 1 s. Not built: a wait only beside other fragments for the destination, or a limit on each flow's backlog. With either, released datagrams would come between the fragments of one that had begun.
- **Cost of that:** a faster link with a short `hold_timeout` keeps the wait, and so the counted loss.
- **Fix:** no datagram waits in the port any more, and frames of a queue that can be paused never expire. See [Pausable ports](../pausable-ports.md).
- **Test:** `TapFragmentTest.DatagramsOutlastTheStartOfManyTcpFlows`.
