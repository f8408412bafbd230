# Bulk copies in a remote queue stopped control packets to that rack

- **Found by:** an independent tester, a model, with bulk bursts to a rack whose downlink was full of training traffic.
- **Symptom:** Sparse control packets from the same rack waited up to 47 periods, without a fault.
- **Cause:** `RackWindow` stops a rack's flight from growing while no report comes, which is meant for a switch without CPU time. All classes shared it, and its queue of waiting channels. Bulk copies that wait for their 2% send no report either.
- **Fix:** Each class has its own window and queue for a rack, as it already had its own round trip and timers. Requiring an overload mark was rejected: the rule exists because marks come too late.
- **Test:** `LateRackTest.UnreportedCopiesOfOneClassDelayNoOtherClass`. In the tester's setup the longest wait is now 1 period.
- **Cost:** A late rack gets the minimum of two copies from each class. A ToR has 72 more bytes for each rack.
