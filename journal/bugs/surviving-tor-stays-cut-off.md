# The surviving instance of a duplicate ToR stayed cut off

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A ToR and four transit switches ran at two addresses, on links of 1 Mbit/s. After one machine had stopped, the other's rack was cut off for 5.6 s instead of 64 P (1.5 s), and packets for it were given up.
- **Cause:** A neighbor held the stopped instance's last isolated entry, whose sequence was at least that of the survivor's return. It refused the return, and sent its own version back as an ordinary change. That waited until the link's overdrawn budget had recovered.
- **Fix:** If the last change of an entry was urgent, so is the answer to a neighbor that sends a version with another body: the stored version, or the origin's next sequence.
- **Cost:** None outside an exhausted budget.
- **Test:** `ExhaustedFlooderTest`. On real processes, the rack was cut off for at most 1.7 s in 12 of 12 runs.
