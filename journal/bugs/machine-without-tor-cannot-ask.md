# A machine without a ToR could not be the first to move or remove one

- **Found by:** an independent tester, a model.
- **Symptom:** `apply` refused after 30 s, although the ToR had never had a host.
- **Cause:** The question is an echo between ToRs, so such a machine asked nobody.
- **Fix:** It asks that ToR by a query to send the echo to itself. So does a machine whose ToRs are dead, or have forgotten the rack.
- **Test:** `test_machine_without_a_tor_moves_one_first` and `test_machine_without_a_tor_asks_the_racks_tor`.
