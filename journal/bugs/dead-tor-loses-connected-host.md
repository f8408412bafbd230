# `apply` removed a connected host while its ToR was dead

- **Found by:** an independent tester, a model.
- **Symptom:** The 100 packets that waited for the host were dropped, and the 100 that it then wrote were in no counter.
- **Cause:** A dead ToR's gauge said that no host was connected, and the holders were asked only for unread frames.
- **Fix:** The holders' sockets are polled for a client that is open or waits to be accepted. `status` still shows the gauge, because a request to the holders can resume or kill one.
- **Test:** `test_connected_host_of_a_dead_tor_stays`.
