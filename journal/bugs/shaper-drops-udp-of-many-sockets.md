# The shaper dropped the UDP of many blocking sockets

- **Found by:** a model's review of the code.
- **Symptom:** 50 sockets with one destination lost over 4,000 of 10,000 datagrams as `tap_kernel_drop`, each within its default send buffer.
- **Cause:** they share a class, whose queue had the device's length of 4,096.
- **Fix:** the 16 classes for protocols other than TCP hold 65,536 packets.
- **Cost:** a forwarded flood that is shaped, as in a tunnel, can queue that many.
- **Test:** `test_qdiscs_hold_the_send_buffers_of_many_udp_sockets`.
