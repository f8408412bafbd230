# A reconnecting client that read a little lost its waiting packets

- **Found by:** an independent tester, a model, in the unreleased fix for [a client that reads nothing](looping-client-is-never-given-up.md).
- **Symptom:** A stream client connected twice a second, read 20 frames and closed. Its sender had a full hold buffer and another flow. 2,800 packets were given up in 10 s; 0.5.0 gave up none.
- **Cause:** Only a read that the ToR had seen was progress, and it sampled the socket every 10 ms. A close with unread frames frees them all, and so hides the reads since the last sample.
- **Fix:** Such a close counts as a read again. The following clients get one frame at a time until a packet has been read. To get a second packet, a client must wait until the ToR has seen that, and one that closes after the first leaves nothing unread. So no read stays hidden.
- **Options:** Undoing the earlier fix brings back a stall without a bound. A sample in every batch only narrows the window.
- **Cost:** After a close with unread packets, the next client's second packet waits for the batch after its first read, at most one probe period. If that first packet is a run, a close still counts as a read, so a looping client that [reads only ARP frames](looping-client-is-never-given-up.md#a-packet-before-the-answer-to-arp) can then stall its senders, as in 0.5.0.
- **Test:** `test_client_that_reads_a_little_in_each_connection_is_not_given_up`.
