# IP fragments merged the classes of two hosts

- **Found by:** a model's independent test of classes.
- **Symptom:** A host sent fragmented UDP as bulk and a small UDP flow as control, to one host. All of it travelled as control, or all as bulk, where the small flow got nothing for 3.5 s. Nothing was lost or reordered.
- **Cause:** A fragment counted as part of every flow of its protocol. It took their class, and all of them then took the fragments' class, without a limit.
- **Fix:** The first fragment's ports name the flow of its datagram. Only a fragment without a known first one conflicts with all flows, and that makes packets wait, and never change their class.
- **Test:** `ClassTest.FragmentsShareNoClassAndNoWaitWithAnotherFlow`.
