# A moved prefix cannot reply between two machines' `apply` (open)

- **Found by:** a model's reading of `apply`.
- **Symptom:** The old owner's machine has applied the file. Another still delivers to the old owner, whose reply counts as `invalid_source`.
- **Cause:** The source permit ends with the `apply` of its own machine.
- **Fix:** None. A ToR would have to know which prefixes the ToRs of other machines use.
- **Test:** `test_prefix_can_reply_between_the_applies_of_two_machines`, an expected failure.
