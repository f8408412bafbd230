# A refused `netns` command made a stream port a TAP port after a crash

- **Found by:** a model's reading of the `netns` commands.
- **Symptom:** `delete` was interrupted after the ToR's reload, and a stream client attached. Another `delete`, or an `add`, was refused because of that client. After the ToR's next crash, the port was a TAP port, and the client could not connect.
- **Cause:** both commands first make the [hidden record](interrupted-delete-orphans-namespace.md) visible, and left it so when they failed. A ToR that starts opens the device of any visible record.
- **Fix:** a command that fails hides that record again if the port's socket file exists. A killed command cannot do that, so a ToR that starts also prefers the socket file to a namespace's record. The previous release leaves that file beside a TAP port, but its fabrics must be stopped for the upgrade. The retry of an `add` now fails while the ToR is paused with a stream port; it had succeeded without a TAP port.
- **Cost:** No time was measured. A fabric of an earlier build of 0.4.0 that `suvi restart` upgrades also has those files, so a crash then disconnects its namespaces until `netns add` runs again.
- **Test:** `test_stream_client_keeps_its_port_after_a_killed_delete_and_a_refused_command`, `test_stream_client_keeps_its_port_after_a_killed_add_and_a_crash` and `test_retry_of_a_killed_add_fails_until_its_tor_can_open_the_device`.
