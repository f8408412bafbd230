# A container received another host's packets

- **Found by:** a model's independent test of host ports.
- **Symptom:** a container exited, and its `--name` was given to a container on another port. After a ToR crash, that one received the first host's packets and none of its own. `netns exec` and `netns delete` of the first host also acted on it.
- **Cause:** a port's record knew its namespace only by the name under `/run/netns`.
- **Fix:** the record has the namespace's inode number and that inode's time, written before the name is mounted. Whatever enters the namespace or removes the name compares them.
- **Failed attempts:** none was built. Linux reuses the inode number alone for the next namespace, and `SO_NETNS_COOKIE` needs Linux 5.14.
- **Cost:** two more lines in the record.
- **Test:** `test_reused_name_does_not_give_a_namespace_to_its_earlier_host`.
