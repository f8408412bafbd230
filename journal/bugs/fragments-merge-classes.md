# IP fragments merged the classes of two hosts

- **Found by:** a model's independent test of classes.
- **Symptom:** A host sent fragmented UDP as bulk and a small UDP flow as control, to one host. All of it travelled as control, or all as bulk, where the small flow got nothing for 3.5 s. Nothing was lost or reordered.
- **Cause:** A fragment counted as part of every flow of its protocol. It took their class, and all of them then took the fragments' class, without a limit.
- **Fix:** The first fragment's ports name the flow of its datagram. Only a fragment without a known first one conflicts with all flows, and that makes packets wait, and never change their class.
- **Test:** `ClassTest.FragmentsShareNoClassAndNoWaitWithAnotherFlow`.
- **The first fix lost datagrams.** It let the fragments of a higher class pass within a lower one's datagram, and Linux discards that after 64, uncounted: 6 of 14,427 in `test_tap_flows_that_change_their_dscp_stay_in_order`. The second kept all fragments between two hosts in one order, and
  [the third](../fragment-gate.md) held them at the egress. [The fourth](../fragments-across-classes.md) has one order again; unfragmented packets still keep their class.
