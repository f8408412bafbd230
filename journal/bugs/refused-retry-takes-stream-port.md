# A refused `netns` command made a stream port a TAP port after a crash (partly open)

- **Found by:** a model's reading of the `netns` commands.
- **Symptom:** `delete` was interrupted after the ToR's reload, and a stream client attached. Another `delete`, or an `add`, was refused because of that client. After the ToR's next crash, the port was a TAP port, and the client could not connect.
- **Cause:** both commands first make the [hidden record](interrupted-delete-orphans-namespace.md) visible, and left it so when they failed. A ToR that starts opens the device of any visible record.
- **Fix:** a command that fails hides that record again if the port's socket file exists. Open: a command that is killed with a visible record, before the ToR has refused it. A ToR cannot prefer the socket file to a visible record, because the previous release leaves that file beside a TAP port.
- **Cost:** Not measured.
- **Test:** `test_stream_client_keeps_its_port_after_a_killed_delete_and_a_refused_command`; `test_stream_client_keeps_its_port_after_a_killed_add_and_a_crash` is an expected failure.
