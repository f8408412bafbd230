# Over 1,024 TAP flows held up ARP

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** a gateway host that forwarded 5,000 flows beyond its link rate lost its neighbor entry, and over 1,000 packets uncounted.
- **Cause:** beyond 1,024 flows, a new one has no priority, and ARP was such a flow.
- **Fix:** ARP always has priority.
- **Cost:** none.
- **Test:** `TapInputQueueTest.ArpHasPriorityAmongAnyNumberOfFlows`.
