# A link capture counted omitted records, not packets

- **Found by:** an independent tester, a model.
- **Symptom:** "7803 packets captured, 31277 records missed" for 74,206 packets.
- **Cause:** The switch added 1 for each record that it left out, although a record can be a run, or carry no packet.
- **Fix:** It adds the packets that the capture would have shown, by the function that the client uses.
- **Test:** `test_slow_reader_of_a_link_gets_or_is_told_of_every_packet`.
