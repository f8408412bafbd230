# After a killed `apply`, the next file failed on a switch's new UDP port

- **Found by:** an independent tester, a model.
- **Symptom:** The killed file added a ToR and an aggregation switch, and the next one only the second. That was "not ready: its new process has no link", and `apply` rolled back. An added ToR with a client was refused, as if its hosts were removed.
- **Cause:** [Plans start from the finished topology](apply-plans-against-unfinished-target.md), so a switch that the killed command had started can get another port. Its handover waited for neighbors that still sent to the old one, and the check of removed hosts took it for another switch.
- **Fix:** A handover to another port waits for no link, as its neighbors' do not, and the switch keeps its hosts. Keeping the killed command's ports, as 0.5.0 did, would make the machine disagree with those that never got that file.
- **Cost:** The links of such a switch are down until both ends have the file. From the code: if the next file gives the old port to yet another switch, it can still fail once and roll back.
- **Test:** `test_switch_of_a_killed_apply_gets_another_udp_port`.
