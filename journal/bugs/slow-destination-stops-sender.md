# A slow destination stops its sender's other flows

- **Found by:** a model's independent test of overload.
- **Symptom:** A destination read one frame in 2 s. Its sender's flow to a healthy rack got a third of its packets through, with gaps of 5 s.
- **Cause:** A stream port is one queue. When both buffers are full, the ToR stops reading it.
- **Fix:** None is possible. The sender offers the slow destination more than it takes, and the other flow's frames lie behind that excess in one byte stream. To reach them the ToR must read the excess, which grows without bound. It can then store it, or drop packets for a host that is reading. Pausing one flow needs the host's help. A larger buffer only postpones the stop.
- **Test:** `KnownIssueTest.SlowDestinationDoesNotStopItsSendersOtherFlows`.
