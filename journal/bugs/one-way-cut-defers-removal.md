# A restart behind a one-way cut kept the link for six timeouts

- **Found by:** a model's independent test of results.
- **Symptom:** The rack was not given up for 30 s, and its senders' other flows stopped.
- **Cause:** The hellos of a neighbor that hears nothing counted as a slow handshake.
- **Fix:** `LinkExpiry` counts input without an answer in only 8 periods. A slow neighbor advances the handshake in each period that has its input.
- **Failed attempts:** Limiting the datagrams of a session without an echo too removed a link that lost 95%.
- **Cost:** None.
- **Test:** `LinkExpiryTest.RestartDoesNotDeferTheRemovalOfALinkCutOneWay`.
