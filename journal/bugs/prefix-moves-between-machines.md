# A moved prefix could not reply between two machines' `apply`

- **Found by:** a model's reading of `apply`.
- **Symptom:** One machine has applied the file and another has not. The host that gets a packet for the prefix is not the owner in its own ToR's file, so its reply counts as `invalid_source`. That hit the old owner or the new one, depending on the order.
- **Cause:** The source permit ends with the `apply` of its own machine, and a machine that has yet to apply has none.
- **Fix:** A host port that delivers a packet for an address which it does not own accepts that address as a source for `hold_timeout`. Only a ToR whose file gives the address to this host sends such a packet.
- **Rejected design:** Flooding a hash of each ToR's prefixes would keep the old owner's permit, but tell the new owner's ToR nothing.
- **Cost:** One comparison for each delivered packet, and a prefix lookup if it is not for the host's own address. A port keeps 65,536 addresses, in memory. Only the lowest and highest of each of the last two `hold_timeout` outlast the process, so for up to `hold_timeout` after a restart the port also accepts the addresses between those, except in the racks' subnets.
- **Test:** `test_prefix_can_reply_between_the_applies_of_two_machines`, `test_new_owner_can_reply_before_its_machine_applies` and `ReplyPermitsTest`.
