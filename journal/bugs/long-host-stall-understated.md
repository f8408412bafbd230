# A stall of 20 s was noted as "up to 11.86 s"

- **Found by:** a model's independent test of the clients.
- **Symptom:** After a SIGSTOP of `suvi run` for 20 s, the note gave a shorter upper bound.
- **Cause:** The last bucket of the lateness histogram also takes all longer delays.
- **Fix:** The note gives that bucket's lower bound: "over 8.39 s". `hosts_s.max` still ends at 11.86, since stored results keep their figures.
- **Cost:** None.
- **Test:** `SummaryTest.StallBeyondTheHistogramIsNotedAsALowerBound`.
