# Blocking UDP sockets lost datagrams in a full FIFO

- **Found by:** two independent testers, models.
- **Symptom:** 8 sockets with send buffers of 4 MB lost over half of 204,800 datagrams without a fault, and 600 default sockets a third.
- **Cause:** a socket blocks only at its own limit, and the `pfifo` of 65,536 packets was full before.
- **Fix:** the sockets' buffers are the bound. This needed [floods without a socket](translated-flood-fills-pausable-queue.md) to leave these queues first. A length of 4,194,304 remains, because a program that closes its sockets instead of blocking would otherwise take all memory. A TCP queue has 262,144, since forwarded TCP need not have a window.
- **Test:** `test_queue_holds_send_buffers_of_over_65536_packets`.
- **Cost:** none in speed. The kernel holds what the host's programs have asked it to.
