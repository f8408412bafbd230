# `applied.yaml` was stale or missing, and its class rules missed a later `network6`

- **Found by:** an independent tester, a model.
- **Symptom:** On one machine it described an earlier change. With `network6` added to it, the IPv6 packets of a listed host were in `default`.
- **Cause:** It was written only for several machines or irregular indexes. A rule is stored as ranges of addresses, which were written as `prefixes`.
- **Fix:** Each `apply` writes it. Without IPv6, a range of hosts is written as `hosts`.
- **Cost:** A rule's `prefixes` that hold only hosts' addresses are written as `hosts` too.
- **Test:** `test_applied_file_follows_each_change` and `TopologyChangeTest.WrittenRuleExtendsToALaterNetwork6`.
