# A prefix moved with each ToR's handover

- **Found by:** an independent tester, a model.
- **Symptom:** With 16 racks, a file that also changed a setting lost 2,250 of 3,090 packets for a disconnected owner, and one that added the new owner 1,622 of 5,500. If it removed the former owner, the packets that had been sent to it were lost.
- **Cause:** A ToR got its prefixes with the rest of its configuration, and the handovers of one rollout can be over `hold_timeout` apart. A new process gives up what it had sent to a host that it lacks.
- **Fix:** Prefixes move [in a stage of their own](../prefix-moves.md#stages), and a former owner is removed only when no ToR has packets of the prefix for it. The first version moved the prefix although that owner's ToR was dead. Seed 1045 of `random_changes.py` showed that the recall then pinned the packets, so that every later attempt was refused too.
- **Cost:** On several machines, the file that moves a prefix can neither add its new host nor remove its former rack. The first check missed a prefix that falls to an unchanged shorter one: a tester lost 522 of 3,200 packets, since later machines waited for a recall from the removed rack (`test_prefix_moves_between_lasting_ports_on_several_machines`).
- **Test:** `test_prefix_moves_before_the_handovers`, `test_prefix_moves_to_an_added_host_after_the_handovers`, `test_packets_follow_the_prefix_of_a_removed_host` and `test_owner_with_packets_is_not_removed_beside_a_dead_tor`.
