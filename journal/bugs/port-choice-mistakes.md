# Three wrong choices of a port or device

- **Found by:** an independent tester, a model.
- **Symptom:** CNI ADD kept choosing a port that had only a class connection. A rail with the source `0.0.0.0/0` took the unbound sockets of all rails. `netns delete` deleted a user's device that had the index of the former port.
- **Cause:** The plugin asked whether a host was connected, not whether the port was in use. A rule for all sources also matches a socket without one. An index was taken for an identity.
- **Fix:** The plugin asks the ToR. That source becomes eight rules that leave out `0.0.0.0/8`, and `::/0` two. The device has a unique alternative name, as those of `taps` do.
- **Cost:** One request for each ADD.
- **Test:** `test_port_with_only_a_class_connection_is_not_free`, `test_port_that_may_use_all_sources_takes_no_other_rail`, `test_delete_leaves_another_device_with_the_index_of_the_port`.
