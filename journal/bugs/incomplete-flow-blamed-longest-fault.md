# An incomplete flow blamed the longest fault

- **Found by:** a model's independent test of the report page.
- **Symptom:** Ten flows that a wipe broke at 1.5 s named a harmless pause at 4 s.
- **Cause:** Such a flow's life lasts to the end of the run, and the longest incident in it won.
- **Fix:** The first incident that can lose packets is named.
- **Cost:** None.
- **Test:** `test_incomplete_flow_names_the_fault_that_lost_packets`.
- **Since:** [Wait samples](../wait-samples.md) have replaced the inference. The test stays.
