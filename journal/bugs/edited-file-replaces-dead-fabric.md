# After a crash of all processes, an edited file silently replaced the fabric

- **Found by:** a model's independent test of several machines.
- **Symptom:** The supervisor and all switches of a machine were killed while its ToRs held no packet, and its file had an edit that was not applied. The next `up --foreground` started a new fabric. Another machine lost 4 of 2,428 packets as `egress_restart`, the counters were reset, and the namespaces deleted.
- **Cause:** A dead fabric counted as unused if its own ToRs held no packet.
- **Fix:** It is [resumed](killed-supervisor-deletes-packets.md), with a warning, unless it also has no other machine and no TAP port, and has never accepted a packet.
- **Cost:** After such a crash, a new file or key takes `suvi apply`, or `down` and `up`.
- **Test:** `test_used_fabric_without_held_packets_is_resumed_despite_a_changed_setting`.
