# The hold buffer filled before an outage's packets were given up

- **Found by:** models' independent tests of custody and of overload.
- **Symptom:** a sender's flows to healthy racks stopped for 2.3 s when a ToR returned without its host, and for 1 s when it sent 40-byte packets to a dead rack.
- **Cause:** the buffer was sized for one `hold_timeout`, but a packet waits that long for its rack and again for its host. Its RAM was limited to four times its size, and a 40-byte packet takes 6.5 times its frame.
- **Fix:** with `hold_buffer: auto`, stalled destinations may fill twice the size, up to the same 256 MiB. The RAM limit follows. Slow destinations get no more bytes than before.
- **Cost:** up to twice the RAM for each port, within the limit that the recovery time sets for the ToR.
- **Test:** `OutageBacklogTest.RackThatReturnsWithoutItsHostDoesNotPauseThePort` and `SmallPacketsForADeadRackDoNotPauseTheirPort`.
