# `apply` forgot another machine's rack that was in use

- **Found by:** a model's reading of the docs.
- **Symptom:** `apply` succeeded on one machine while the removed rack, on another, had a client and undelivered packets. Those could only time out.
- **Cause:** Only a rack's own machine checked that it was unused.
- **Fix:** A local ToR sends the rack an echo that it answers only without a connected host and without packets. `apply` waits for that answer, or until the rack has been unreachable for about a second. A machine without a running ToR cannot ask, and waits for the latter.
- **Rejected designs:** Always waiting for the rack's own machine deadlocks if two machines each lose a rack. A flag in the map would flood an entry whenever a rack's first host connects, ahead of news of failures.
- **Cost:** A machine without a ToR must apply after the rack's. A host that connects after the check, and a ToR that is dead during it, are not covered.
- **Test:** `tests/system/test_remote_rack_removal.py`.
