# A connected client lost its packets behind eight unread connections

- **Found by:** a model's independent test of host ports.
- **Symptom:** After 40 short-lived clients had sent to a slow reader, the next client received nothing, and its packets counted as `host_disconnected`.
- **Cause:** A port accepted at most 8 connections, and the client's `connect` had succeeded into the listener's backlog.
- **Fix:** A port accepts up to 4,096, within a quarter of the descriptor limit. Each unread connection needs a descriptor, so some bound remains, and the manual states it.
- **Cost:** None for a port with one client.
- **Test:** `StreamHostPortTest.WritesToANewClientWhileManyOldConnectionsAreUnread`.
