# After many TCP flows, a namespace's next flow got 1/64 of its link

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** after 1,000 BBR flows for 40 s at 50 Mbit/s, one flow on the idle fabric had 0.7 Mbit/s for 12 s.
- **Cause:** the [guarantees of the shaper's classes](shaper-starves-udp.md) together exceed its rate. HTB charges the excess to the root class, from which no class can borrow until that is repaid. The debt's limit of 60 s is a constant of the kernel.
- **Failed attempts:** none was built. Guarantees that add up to the rate, or a `tbf` above the classes, leave no debt. But a small flow then waits for one large segment of each bulk flow, which is the delay that the guarantees removed. Only a new qdisc resets the debt, and that discards the queues.
- **Fix:** TCP has no shaper any more. See [Pausable ports](../pausable-ports.md).
- **Test:** `test_burst_of_many_tcp_flows_delays_no_later_flow_in_the_host`.
