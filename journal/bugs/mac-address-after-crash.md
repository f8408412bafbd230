# After a ToR crash, held packets went to the former client's MAC address

- **Found by:** a model's independent test of host ports.
- **Symptom:** 3 to 63 of 500 held packets were misaddressed, and counted as `delivered`.
- **Cause:** Recovery restored the stored address as resolved, although a crash ends every stream connection.
- **Fix:** The stored address is kept only for a TAP port that is attached in the first batch. Even there, packets wait for an ARP reply, and it replaces only the broadcast address.
- **Failed attempts:** Forgetting alone gave broadcast frames to a client under backpressure, whose ARP reply is not read. A stream port now peeks at a new client's first frames (`test_address_of_a_client_under_backpressure_is_learned`).
- **Cost:** After a crash, a stream client that neither sends nor answers ARP waits 200 ms, like any new client.
- **Test:** `GatewayTest.ForgetsTheMacAddressOfAClientThatACrashDisconnected`.
