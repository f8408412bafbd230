# At a full uplink, a sender with runs got 20 times another's bytes

- **Found by:** an independent tester, a model, with two hosts of one rack in one class.
- **Symptom:** 76 and 19 Mbit/s on a 1 Gbit/s fabric, and 91 and 4.5 on a 10 Gbit/s one. Without runs, a sender of 200-byte packets got 32 beside 60.
- **Cause:** A channel's turn ended after one record or half an MTU, and kept no account of the excess.
- **Fix:** Surplus round robin: a turn has `host_mtu` bytes, and a channel skips turns until it has repaid the excess, unless no other is ready. Turns as long as a run would need no skipping, but a small flow would wait 21 packets for each busy channel, also on fabrics without runs.
- **Wrong guess:** that a channel without a competitor can forget its whole count. One that waited for its rack's window is alone each time, so its turn never ended.
- **Test:** `RunTurnsTest.ChannelsGetEqualBytesOfAFullUplinkWhateverTheirRecordsSizes`.
- **Cost:** Up to 20 skipped turns for each run. A turn of small packets is twice as long as before.
