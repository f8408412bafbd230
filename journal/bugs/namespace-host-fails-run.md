# A flow to a host of `netns add` reported two broken promises

- **Found by:** models' independent tests of verdicts and of the environment.
- **Symptom:** `order` and `accounting` failed after 14 s, although the fabric had delivered every packet to the namespace.
- **Cause:** `suvi run` refused only the TAP ports of the topology file.
- **Fix:** It also refuses a port that has a TAP record.
- **Cost:** None.
- **Test:** `test_host_of_a_namespace_is_refused`.
