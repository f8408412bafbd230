# A handover failed a concurrent `netns delete`

- **Found by:** a model's independent test of namespace commands beside `restart` and `apply`. Reading the code found the second symptom.
- **Symptom:** `netns delete` failed with "the switch closed the control connection". So could `netns add`, `show`, `ping` and `trace`. A command could also take the switch for dead; `netns delete` then removed the device without a reload of the port.
- **Cause:** a handover holds the directory's lock only for the spawn. The owner exits without answering its clients, and the successor listens only once it has started. `GetStatus` read the owner's pid, and then the state of a process that had exited.
- **Fix:** `Fabric::SendRequest`, whose requests are all idempotent, repeats one whose connection fails while the switch has a successor or gets another process. `GetStatus` reads the pid again if the process is gone.
- **Cost:** such a request waits for the successor's start, for up to its timeout of 5 s. A capture still ends with its process.
- **Test:** `test_inspection_outlasts_a_handover`, `test_namespace_is_added_during_a_handover`, `test_namespace_is_deleted_during_a_handover`, `test_switch_is_not_dead_when_its_former_process_exits`.
