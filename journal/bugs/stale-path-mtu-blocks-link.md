# A cached path MTU below 576 blocked a working path

- **Found by:** a model's reading of the link sockets.
- **Symptom:** With a route MTU of 552 in the kernel and a path that carries 1,500 bytes, the link stayed down and delivered nothing.
- **Cause:** Under `IP_PMTUDISC_DO` the kernel refuses larger datagrams, also the padded hellos that would end the block. It keeps an MTU from an ICMP error for 10 minutes.
- **Fix:** A datagram of up to 576 bytes that the kernel refuses for its size is sent again under `IP_PMTUDISC_PROBE`. Size discovery then judges the path itself.
- **Rejected design:** Always using `IP_PMTUDISC_PROBE` would ignore an administrator's route MTU for all sizes.
- **Cost:** Three more system calls for each such datagram. The link uses 576 bytes until the kernel forgets the MTU.
- **Test:** `test_link_works_while_the_kernel_has_a_stale_path_mtu_below_576`. It sets the MTU on a route: after a router's ICMP errors for 500 and 560 bytes, the test machine's kernel cached 1,280, although `min_pmtu` was 552.
