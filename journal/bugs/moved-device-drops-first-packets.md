# A moved `taps` device dropped its first packets, or lost its monitor

- **Found by:** two independent testers, models.
- **Symptom:** a socket that sent right after a move lost up to all of 3,000 datagrams. After a move, a rename and another move, one device in seven kept the default qdiscs for good, and its losses were not counted.
- **Cause:** Linux discards a moved device's qdiscs, and the default ones took the ring's length of 30. The ToR then replaced them at once, and each replacement stops all queues of a device that is up. And the ToR looked for the device only once.
- **Fix:** a `taps` device has a length of 300, which holds a default send buffer, so the default qdiscs block the socket. The ToR replaces them while the device is down, or after 1 s when it has been idle for 100 ms, and checks that again before each step.
  If they drop a packet themselves, it does so at once. It looks for a device until it has found it, and checks that the device is still there once it receives notifications.
- **Test:** `test_device_that_is_moved_up_keeps_its_first_packets_and_regains_its_qdiscs`, `test_port_finds_a_device_that_is_renamed_as_it_moves`.
- **Cost:** a congested queue of a `taps` device has 270 more frames in its ring.

## What remains
A device that comes up before the ToR has seen the move can still lose packets, which are counted: beyond 300 in a queue, under a default qdisc that drops for delay, or if a sender starts within one replacement. Linux has no way to close this.
Only a queue's length and eBPF programs outlast a move, and neither can hold a packet. The ring follows `txqueuelen`, so a longer default qdisc would delay every `taps` host. A default qdisc has no handle, and so cannot be changed in place.
A neighbor entry could hold the packets during a replacement, but Linux reorders them when it resolves.
