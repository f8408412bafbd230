# The backlog of an outage had no cause

- **Found by:** a model's independent test of the report page.
- **Symptom:** After a ToR's pause under `bursts`, 16 of the 20 slowest flows were *unknown*, though a run without the pause lacks their delay.
- **Cause:** An outage was credited only with its overlap of the flow.
- **Fix:** It is also credited with the time after it in which a link of the flow's hosts, or every path, was full and had not been before. All 20 name the pause.
- **Failed attempts:** Crediting all of that time blamed the pause for three `storage` flows that are nearly as slow without it. The link must now carry bytes from before the outage's end, and a held flow is credited only with the newer flows' time.
- **Cost:** None.
- **Test:** `test_backlog_after_a_pause_is_attributed_to_it`, `test_new_load_after_a_pause_is_no_backlog`.
