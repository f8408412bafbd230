# Large class rules reordered a TAP host's flows

- **Found by:** an independent tester, a model. The overflow of the datagram table was known by reading.
- **Symptom:** after `apply` of 512 IPv6 ranges, about 50 of 12,000 datagrams came late.
- **Cause:** the classifier was longer than a jump's offset, or than the verifier of Linux 6.12 accepts. Any failure to load selected the program for kernels without atomic operations, which counts nothing, so waiting flows changed their queues.
- **Fix:** no jump crosses the classifier any more. If a kernel still refuses it, the fallback omits only the rules, and keeps all counts. The program without counts is only for a new device, and is never replaced. The stored hash is that of the program that was loaded, so the next process tries again.
- **The same mistake elsewhere:** later fragments follow their first by a table of 32 entries, which 33 threads within datagrams overflowed. It now has 256 buckets of 32, at the same cost for a packet. An entry is displaced only by 32 others in its bucket, which takes over 3,000 unfinished datagrams.
- **Test:** `RulesBeyondTheOffsetOfAJumpKeepTheQueuesOfWaitingFlows`; `LaterFragmentsFollowTheirFirstAcrossNewRules`, with 2,000 open datagrams.
- **Cost:** 72 KB more in each device's map.
- **Linux 6.12** still exceeds its verifier's budget with 512 IPv6 ranges, so there the rules of such a plan select no device queue, and a rule's class can share another's pause. Order holds. Hiding the classifier's result from the verifier, by an unaligned
  store, did not help, so the paths that it cannot merge differ in something else.
