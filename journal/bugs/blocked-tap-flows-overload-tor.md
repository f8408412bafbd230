# Many TAP flows to a slow host took the ToR's whole core

- **Found by:** a model's independent test of host ports.
- **Symptom:** beside 20,000 such flows, a TCP flow to another host fell from 72 to 20 Mbit/s.
- **Cause:** the port asked about every blocked flow for each quantum of a free one.
- **Fix:** one blocked flow represents its destination host, and the others are parked behind it. The TCP flow then got 66 Mbit/s, with the whole case on one core.
- **Cost:** none.
- **Test:** `TapInputQueueTest.FlowsOfABlockedDestinationAddNoWork`.
