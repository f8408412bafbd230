# A paused TAP port left an ARP reply unread

- **Found by:** an independent tester, a model.
- **Symptom:** while a ToR's file system was full, all packets for a host that had sent nothing went to the broadcast address, and the host did not forward them. They counted as `delivered`.
- **Cause:** without a packet slot, the ToR took no frame from the port, so it never saw the reply. Only stream ports let it look ahead.
- **Fix:** a paused TAP port goes on reading within its limits, and shows each waiting frame of ARP or neighbor discovery to the gateway once. That also covers a full control class.
- **Test:** `PausedPortShowsEachArpFrameOnceAndKeepsIt`.
