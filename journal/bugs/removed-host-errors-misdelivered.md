# A removed host's ICMP errors reached its neighbor

- **Found by:** a model's independent test of host ports.
- **Symptom:** After `apply` removed a host, the rack's last host received the errors for its packets, with up to 520 bytes of each payload.
- **Cause:** Recovery charges a removed port's packets to the last port, which then answered them.
- **Fix:** A port sends an error only for a source address that it owns.
- **Cost:** None.
- **Test:** `test_errors_for_a_removed_host_reach_no_other`.
