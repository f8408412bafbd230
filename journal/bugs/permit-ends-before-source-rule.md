# A server's packets were refused while its prefix changed the rail

- **Found by:** an independent tester, a model.
- **Symptom:** 26 datagrams in 4 moves counted as `invalid_source`.
- **Cause:** The former port's permit ended before the namespace lost the rule that selects that port.
- **Fix:** The permits end after the namespaces are complete.
- **Test:** `test_server_sends_from_a_prefix_while_that_changes_the_port`.
