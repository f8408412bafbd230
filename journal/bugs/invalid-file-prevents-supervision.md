# An invalid or missing file left a running fabric without a supervisor

- **Found by:** a model's review of the code.
- **Symptom:** The supervisor was killed after its topology file or key file had been broken or removed. The next `up --foreground` exited with 2, which the unit does not retry, so nothing restarted a dead ToR.
- **Cause:** The files were read before the [fabric was resumed](killed-supervisor-deletes-packets.md), although they serve only to warn of a difference.
- **Fix:** Their error is a warning if a fabric can be resumed, and fatal otherwise.
- **Cost:** None.
- **Test:** `test_next_supervisor_resumes_despite_unusable_input`.
