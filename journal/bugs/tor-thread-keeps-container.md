# `netns add` took a thread of the ToR for a process of the container

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** on a machine that was deleting other devices, `add` refused the port of a container that had exited. By the code, it could also skip its wait for that container's packets.
- **Cause:** the ToR's check enters the namespace, and waits there for the RTNL lock. `add` checked twice, and waited only by the first result.
- **Fix:** threads of a switch do not count, and `add` removes only a namespace for which it has waited, or which is gone.
- **Cost:** none.
- **Test:** `test_thread_of_the_tor_does_not_keep_a_container`.
