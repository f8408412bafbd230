# `socket_overflow` counted a dropped GRO batch as one datagram

- **Found by:** a model's independent test of the reports.
- **Symptom:** After a pause that overflowed a socket, `lost_datagrams` was 17,272, and the reasons for lost datagrams added up to 408.
- **Cause:** `SO_RXQ_OVFL` counts buffers, and with `UDP_GRO` one held about 43 datagrams. The kernel keeps no count of their segments.
- **Fix:** `SocketOverflows` raises the counter to the number of datagrams that the links find missing from one period before an overflow until three after it. Both counts were then 13,762.
- **Rejected design:** Without `UDP_GRO` the kernel's count is exact, but each datagram is then a buffer of its own.
- **Cost:** A datagram that a lossy link loses in those periods counts too.
- **Test:** `SocketOverflowsTest`.
