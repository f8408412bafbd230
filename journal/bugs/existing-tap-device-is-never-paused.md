# The sockets of a device that existed before `up` were never paused

- **Found by:** the project's own list of exceptions.
- **Symptom:** a blocking socket that sent faster than its link lost what exceeded 4,096 frames, as `tap_overflow`.
- **Cause:** such a device has one queue and the user's qdisc, so the ToR always read it.
- **Fix:** if the device has a default qdisc, and the ToR may load eBPF, it gets the fabric's FIFO until `down`. Its filter program notes in each flow's slot whether the packet has a socket. The ToR stops reading at 4,096 frames of sockets
  and TCP, which is where it used to drop. Other frames are read at once, and lose from their largest flow as before, so a forwarded flood cannot fill the FIFO.
- **A second bug that it showed:** in 3 of 20 runs, about 300 frames that had arrived also counted as `tap_kernel_drop`. A single queue's qdisc precedes the count of entered frames, and had drained between the reading of that count and that of its length. The count is now read again.
- **Test:** `test_sockets_of_a_device_that_existed_before_lose_nothing`, `test_existing_device_keeps_its_own_qdisc_or_gets_its_default_back`.
- **Cost:** one FIFO cannot be paused by flow. While it is paused, the host's other flows wait behind the send buffers and 300 frames, as on a stream connection. Beside a slow destination, a tester's small flow had gaps of 8 to 15 s. [Lanes](slow-destination-stops-existing-device.md) have since ended that.
- **Not covered:** a device with a qdisc of the user's, or a ToR without the capabilities. Pausing would only move the drops into that qdisc, or into a default `fq_codel`, where they hit all flows. Recreating the device with several queues would lose its index and addresses.
