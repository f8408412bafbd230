# A packet that is altered in a running ToR's file is delivered (open)

- **Found by:** a model's reading; an independent tester, a model, reproduced it.
- **Symptom:** Another process overwrites a held packet in the custody file, and its host gets the changed bytes.
- **Cause:** Only a start, also that of a handover, compares packets with their checksums.
- **Not built:** A check before each transmission leaves the interval until the system call, and costs a second hash of each packet. Only a checksum that travels to the egress ToR would close it, with 8 more bytes in each record.
- **Test:** `test_packet_that_is_altered_in_a_running_tors_file_reaches_no_host`, an expected failure.
