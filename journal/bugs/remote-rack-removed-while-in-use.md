# `apply` forgot another machine's rack that was in use

- **Found by:** a model's reading of the docs.
- **Symptom:** `apply` succeeded on one machine while the removed rack, on another, had a client and undelivered packets. Those could only time out.
- **Cause:** Only a rack's own machine checked that it was unused.
- **Fix:** A local ToR sends the rack an echo that it answers only without a connected host and without packets. `apply` waits for that answer, until the rack's machine has removed it, or until its links have left the topology after `hold_timeout`. A machine without a running ToR cannot ask, and waits for the latter.
- **Failed attempts:** Waiting only until the rack had been unreachable for a second abandoned the packets of a dead or paused ToR. So did taking any entry of the rack's machine as proof that it had applied the file: a switch that died before the rack was added has such an entry. Now all of its switches that are reachable must lack the rack. Reading only one local switch's map waited forever if no path joined the local switches, because the links of the others never left it.
- **Rejected designs:** Always waiting for the rack's own machine deadlocks if two machines each lose a rack. A flag in the map would flood an entry whenever a rack's first host connects, ahead of news of failures.
- **Cost:** A machine without a ToR must apply after the rack's. Removing the rack of a machine that has just stopped takes up to `hold_timeout`. A host that connects after the check is not covered.
- **Test:** `tests/system/test_remote_rack_removal.py`.
