# A repair by another process failed `failover`

- **Found by:** a model's random runs with `suvi fault` and signals beside a fault file.
- **Symptom:** After a scheduled pause and `suvi fault resume`, data for the resumed switch counted as sent to a failed hop. So did data for a switch
  that was restarted by hand on another machine.
- **Cause:** The collector noticed local starts only.
- **Fix:** The run tells it of each resume that the kernel shows. A merge checks each late send against all machines' repairs; one machine's own
  result leaves to the merge those sends that follow a datagram from the stopped switch, and still fails the earlier ones.
- **Cost:** Two reads of the process state for each scheduled fault of a switch.
- **Test:** `test_switch_that_another_process_resumes_may_carry_data`, `RemoteRepairTest`.
