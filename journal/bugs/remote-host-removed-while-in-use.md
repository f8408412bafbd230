# `apply` forgot a connected host of another machine's rack

- **Found by:** a model's independent test of operator commands.
- **Symptom:** a file lowered the last rack's `hosts` while the removed host was receiving. Another machine applied it with exit status 0, and dropped all packets to that host as `no_such_host`. The host's own machine refused the file.
- **Cause:** only whole racks of other machines were checked.
- **Fix:** the echo that asks whether a rack is unused names the first removed port. A machine that keeps a ToR waits for the answer, until the rack's machine has applied the file, or until the rack has been unreachable for `hold_timeout`. It refuses if none of its switches runs. No other change removes a host, because renumbering is refused.
- **Rejected design:** always waiting for the rack's own machine fixes an order among the machines for an unused host.
- **Cost:** a machine whose ToRs are all dead must apply after the rack's. A host that connects after the check is not covered.
- **Test:** `test_host_of_a_remote_rack_is_removed_only_without_a_client` and the other tests of hosts in `tests/system/test_remote_rack_removal.py`.
