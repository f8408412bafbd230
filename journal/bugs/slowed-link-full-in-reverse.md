# A slowed link that was full in reverse was not named

- **Found by:** a model's independent test of the report page.
- **Symptom:** Under `ecmp`, flows that a slowed link delayed from 1.7 to 6.2 s were *unknown*.
- **Cause:** Only the direction of the data was examined.
- **Fix:** The reverse direction counts too.
- **Failed attempts:** Ranking it before a full link in the data's direction blamed it for a flow that a hash collision had delayed.
- **Cost:** None.
- **Test:** `test_slowed_link_that_is_full_in_reverse_is_named`.
