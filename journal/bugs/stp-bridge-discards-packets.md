# After a ToR crash, a bridge with STP discarded the held packets

- **Found by:** a model's independent test of host ports.
- **Symptom:** 3,624 of 6,078 datagrams vanished with a forward delay of 2 s, and counted as `delivered`.
- **Cause:** the loss of the carrier restarts STP on the port, and a bridge discards frames until the port forwards. The write succeeds.
- **Fix:** the port reads its bridge state at its start and after each change of the device. The host is disconnected in any other state than forwarding, so its packets wait, and after `hold_timeout` are counted.
- **Failed attempts:** `netns add` took such a host for one whose device the ToR had not opened, and failed with `EBUSY`. It now asks the ToR.
- **Cost:** one rtnetlink request for each change. Frames that are written between the end of forwarding and that request's answer are still lost.
- **Test:** `test_packets_wait_while_a_bridge_does_not_forward` and `test_add_runs_again_while_a_bridge_does_not_forward`.
