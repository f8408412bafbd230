# Frames that an announcement had passed restored the former MAC address

- **Found by:** an independent tester, a model, in [the lanes](../single-queue-lanes.md), before their release. Their author had seen the case, took it for a limit, and had moved it out of the test.
- **Symptom:** a guest that ignores ARP requests sent 12,000 datagrams to a slow host, and announced a new address. It then missed about 830 of 1,220 datagrams, in no counter, and did not recover.
- **Cause:** the announcement passed the lanes. The ToR takes only the frames that it has read before an announcement as stale, and lets a former address return once a request has gone unanswered for 1 s.
- **Fix:** when the ToR reads ARP or neighbor discovery with a new source, it stores how many frames the device still has. That many frames with other sources are stale. The count outlives the process, and ends when the device is empty.
- **The same mistake elsewhere:** on a device that the fabric creates, ARP has always passed the paused queues, and the same guest missed 1,065 of 1,237 datagrams. The count now covers those devices too. Frames of ARP and neighbor discovery are never stale for this reason, so one station's backlog cannot void another's answer.
- **Test:** `test_backlog_of_a_device_that_existed_before_restores_no_former_address`, which again announces at once, and now also with a backlog in the qdisc.
- **Cost:** until then, a further change of address must be announced or answered too.
