# A ToR's kill closed the connection that it was accepting

- **Found by:** an independent tester, a model.
- **Symptom:** Beside reconnecting clients, 3 of 58 runs with kills lost 1 to 193 packets, in no counter.
- **Cause:** Between `accept` and the message to the holders, only the ToR had the connection.
- **Fix:** A child process does both; see [the options](../port-holders.md#accepting).
- **Cost:** A process for each new connection, for which the ToR waits.
- **Test:** `test_connection_survives_a_kill_directly_after_its_accept`.
