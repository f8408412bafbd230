# An incast's achieved load exceeded its receiver's link rate

- **Found by:** a model's independent test of result figures.
- **Symptom:** 255 senders into one host of 5 Mbit/s achieved 8.7 Mbit/s.
- **Cause:** The bin in which the offers end counted whole. Bins are up to 1/128 of the run, which the backlog made far longer than the offers.
- **Fix:** If the offers span under 32 bins, the rate that continues in the next bin is subtracted for the rest of theirs.
- **Failed attempts:** Not built: subtracting always would change the last digits of every stored result's figure.
- **Test:** `test_achieved_load_of_an_incast_is_at_most_its_link_rate`.
