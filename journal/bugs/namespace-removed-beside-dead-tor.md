# `netns add` and `delete` discarded packets while their ToR was dead

- **Found by:** a model's independent test of host ports.
- **Symptom:** 1,500 of an exited container's 2,000 datagrams, and all of its last TCP data, were lost in an outage of 1 s.
- **Cause:** the commands waited for the namespace's packets only if the ToR was running.
- **Fix:** if a dead ToR stores frames of the port, or the namespace has unsent data, they wait `hold_timeout` for its start, and otherwise refuse.
- **Cost:** such a namespace stays until its ToR has run again, or until `suvi down`.
- **Test:** `test_namespace_stays_while_its_dead_tor_has_yet_to_forward_its_packets`.
