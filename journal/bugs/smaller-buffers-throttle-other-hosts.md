# Smaller buffers let one host's backlog throttle the whole rack

- **Found by:** a model's independent test of operations.
- **Symptom:** `apply` lowered `hold_buffer` while one host had 48,000 packets held. Another host fell from 4,000 to 788 packets a second.
- **Cause:** the custody file was mapped with the larger of its size and the new limit, so the backlog left no free chunk.
- **Fix:** the mapping has their sum.
- **Cost:** address space only.
- **Test:** `CustodyFileTest.BacklogOfLargerBuffersLeavesTheConfiguredSizeFree`.
