# A reordered datagram waited for fragments that had left

- **Found by:** a model's independent test of host ports.
- **Symptom:** a forwarded datagram that came last fragment first was 230 ms late. Beside another fragmented flow of its source, the receiver discarded it, uncounted.
- **Cause:** its first fragment began the [wait for the last fragment](shaper-classes-interleave-fragments.md), which had already left.
- **Fix:** the queue lists the last 64 datagrams of which a later fragment came while they were not open. Those do not wait.
- **Failed attempts:** not built: a wait only for the host's own source address. Packets from an address of its prefixes pass the shaper too, and a raw socket can reorder fragments.
- **Cost:** Not measured.
- **Test:** `TapFragmentQueueTest.ReorderedDatagramDoesNotWait`.
