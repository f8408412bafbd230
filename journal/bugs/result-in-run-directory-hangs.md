# A run whose output directory was the run directory hung

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: with a run directory under `/tmp`, `suvi run` never wrote its result there.
- **Cause**: the writer waited for an exclusive `flock` on the directory, on which the launcher holds a shared one against cleaners.
- **Fix**: writers lock a file in the directory, and remove it afterwards.
- **Cost**: a killed writer leaves an empty `.suvi-lock` until the next write.
- **Test**: `test_result_can_be_written_to_the_run_directory`.
