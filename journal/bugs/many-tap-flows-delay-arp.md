# Over 1,024 TAP flows held up ARP

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** a gateway host that forwarded 5,000 flows beyond its link rate lost its neighbor entry, and over 1,000 packets uncounted.
- **Cause:** beyond 1,024 flows, a new one has no priority, and ARP was such a flow.
- **Fix:** ARP goes before all new flows, for one quantum in each round.
- **Failed attempts:** making it one of the new flows. Its reply then waited behind 1,024 others, for longer than the ToR waits before it broadcasts, and a gateway host forwards no broadcast. With permanent neighbor entries, that reply is the ToR's only source of the address.
- **Cost:** none.
- **Test:** `TapInputQueueTest.ArpHasPriorityAmongAnyNumberOfFlows`.
