# The page did not name an outage whose backlog had drained

- **Found by:** a model's independent test of the latest fixes.
- **Symptom:** A line-rate flow of 19 s lost 2 s to a pause of its destination ToR, and the page said `unknown` or `fabric link`.
- **Cause:** The cap on a harmless pause's delay counted the source's idle time only during the outage. A ToR drains its backlog by pausing the host
  afterwards.
- **Fix:** The cap includes the source's idle time until its last send.
- **Cost:** None.
- **Test:** `test_pause_is_named_after_its_backlog_has_drained`.
- **Since:** [Wait samples](../wait-samples.md) have replaced the inference. The test stays.
