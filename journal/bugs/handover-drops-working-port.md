# A handover dropped a working port

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** a refused `netns add` during `restart` closed a stream client's connection for good. `restart` also cut off a container whose name under `/run/netns` had been deleted.
- **Cause:** the successor chose the port's kind from the record and the name, and closed inherited descriptors of the other kind.
- **Fix:** an inherited port keeps its kind. Only a reload or a crash changes it.
- **Cost:** none.
- **Test:** `test_restart_keeps_the_client_of_a_port_that_add_has_just_recorded` and `test_restart_keeps_the_port_of_a_namespace_without_a_name`.
