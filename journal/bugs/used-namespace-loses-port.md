# The ToR closed the port of a namespace that was in use

- **Found by:** an independent tester, a model.
- **Symptom:** A process outside the namespace kept its descriptor and sent on a socket in it. After 1 s, 782 of 883 datagrams vanished in no counter.
- **Cause:** Only threads and mounts counted as uses, and the release left the device with its routes.
- **Fix:** Descriptors of the namespace and its bound sockets count too. If some process's descriptors cannot be read, any bound socket does. The release deletes the device, so a sender that was still missed gets an error.
- **Cost:** A search of `/proc/*/fd` when the last thread has ended, and each second while only a socket remains.
- **Test:** `test_namespace_that_an_outside_process_uses_keeps_its_port`, `test_sender_that_the_tor_cannot_see_gets_an_error_after_the_release`.
