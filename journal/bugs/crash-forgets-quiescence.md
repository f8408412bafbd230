# A ToR that crashed just before another one moved lost packets

- **Found by:** the model that built [the quiescence](../quiescence.md), by reading; a test of real processes showed it in 20 of 20 runs.
- **Symptom:** A sender answered that it sends nothing more to the moving ToR, crashed, and sent to the old instance again. Those packets counted as `egress_restart`.
- **Cause:** The answer was a promise, and only the process remembered it.
- **Fix:** The switch's state file has a bit for each quiesced rack, set before the answer and cleared by the first report of a connected host. It also outlasts a wipe of the packets.
- **Not built:** a new process that asks each rack before its first packet. It needs no stored field, but would add a round trip to every recovery's first packet for every rack.
- **Test:** `RecallTest.EachPacketIsWrittenOnceAndInOrderIfItsSenderCrashesJustBeforeTheTorMoves`, 300 seeds (simulated). It replaces [a test that raced](expected-failures-raced-with-recall.md).
- **Cost:** 512 bytes of state, and nothing for a packet.
