# A TCP reset overtook its connection's data in the shaper

- **Found by:** a model's independent test of recent fixes, on Linux 6.1.
- **Symptom:** in 1 to 13% of aborted connections, data arrived after the reset.
- **Cause:** [an earlier fix](shaper-reorders-flows.md) gives the TCP of all raw sockets one class. That kernel sends resets from a raw socket of its own.
- **Fix:** a raw TCP socket whose first packet has DF and the identification 0, as the kernel's does, is classed by ports.
- **Failed attempts:** none was built. Testing each packet would move one in 65,536 of another raw socket to a different class.
- **Cost:** a map of 1,024 sockets for each namespace. It [reordered the fragments](raw-socket-fragments-reordered.md) of a socket that begins that way.
- **Test:** `test_reset_of_the_kernels_raw_socket_follows_its_connection`.
