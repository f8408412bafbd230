# An incast's achieved load exceeded its receiver's link rate

- **Found by:** a model's independent test of result figures.
- **Symptom:** 255 senders into one host of 5 Mbit/s achieved 8.7 Mbit/s.
- **Cause:** The bin in which the offers end counted whole. Bins are up to 1/128 of the run, which the backlog made far longer than the offers.
- **Fix:** The rate that continues in the next bin is subtracted for the rest of that one, if that is over 3% of the sum.
- **Failed attempts:** Subtracting whenever the offers span under 32 bins changed a stored result's figure by 0.3%. Stored figures now change only if they were over 3% too high.
- **Cost:** Not measured.
- **Test:** `test_achieved_load_of_an_incast_is_at_most_its_link_rate`.
