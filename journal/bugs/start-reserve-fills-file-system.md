# The start reserve filled a nearly full `/tmp`

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: a fabric that needs 2 MB left 16 KB of 3.5 MB, so `netns add` and `apply` failed.
- **Cause**: the reserve took whatever was free, up to 2 MB.
- **Fix**: it is first allocated when a switch starts with 8 MB free. A reserve that a start has freed is still allocated again.
- **Cost**: a fabric that never has 8 MB free has no reserve.
- **Test**: `test_start_reserve_does_not_fill_a_small_tmp`.
