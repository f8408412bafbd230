# A paused device that existed before `up` delayed a new MAC address

- **Found by:** an independent tester, a model, in [the fix that pauses such devices](existing-tap-device-is-never-paused.md), before its release.
- **Symptom:** a container that sent at the link's rate and changed its address six times missed 344 to 787 of 2,000 datagrams, in no counter. 0.5.0 lost 39 to 58.
- **Cause:** the announcement waited in the device's only FIFO, as did the answers to the ToR's requests.
- **Fix:** the device's egress program counts broadcasts, and ARP frames with a new source. The ToR reads beyond its backlog's limit until it has read as many, and learns no address from the frames before them.
- **Wrong guess:** that reading the announcement would suffice. 374 were still lost: the backlog showed the former address, and the ToR took that when its request got no answer in 200 ms. Reading ahead for every ARP frame was not built, because ten answers a second would each add a send buffer to the backlog.
- **Test:** `test_broadcast_of_a_device_that_existed_before_waits_behind_no_backlog`, `test_backlog_of_a_device_that_existed_before_restores_no_former_address`.
- **Result:** none of 2,001 lost. Six silent changes cost 131 datagrams, against 77 in 0.5.0 and 640 without the rule for a new source (single runs).
- **Later:** before Linux 6.6 such a device has no egress program, and an IPv6 host's silent change was not counted. Since the device has [lanes](../single-queue-lanes.md), these frames wait only for its ring, which no slow destination stops (not rerun).
