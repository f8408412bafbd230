# A packet that was altered in a running ToR's file was delivered

- **Found by:** a model's reading; an independent tester, a model, reproduced it.
- **Symptom:** Another process overwrote a held packet in the custody file, and its host got the changed bytes.
- **Cause:** Only a start, also that of a handover, compared packets with their checksums.
- **Fix:** So does each retransmission, and each first transmission of a packet that has waited longer than the silence timeout, about five probe periods. An altered packet that was never sent is dropped alone. One that was sent may have arrived, so its channel's sent packets are given up, as `unconfirmed`. Both count as `ingress_crash`, like those of a damaged file.
- **Not built:** A check before every transmission would cost a second hash of each packet, and still leave the interval until the system call. Only a checksum that travels to the egress ToR would close that, with 8 more bytes in each record. A placeholder could spare the channel's other sent packets, but assumes that the egress has no copy or part.
- **Test:** `AlteredPacketTest`, `test_packet_that_is_altered_in_a_running_tors_file_reaches_no_host`.
- **Cost:** One comparison of times for each packet, and one hash for each retransmission.
- **Open:** A change within the silence timeout of a packet's acceptance, or while a copy is in a link's queue or waits for a host of the same rack. Packets used to be exposed for up to 12 times `hold_timeout`.
