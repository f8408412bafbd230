# The traffic of a device with a reused index counted as `tap_kernel_drop`

- **Found by:** a model's independent test of host ports.
- **Symptom:** a `taps` device without a frame counter moves to another namespace, and a device with a qdisc takes its index. 1,000 datagrams on that device add about 1,000 to `tap_kernel_drop`. No frame is lost.
- **Cause:** `QdiscDropReader` queries the index in the original namespace, and does not check the device's identity. Since 768ed65, the account takes the root qdisc's packet count as the sent count.
- **Unmerged attempt:** ignoring an `RTM_GETLINK` response whose `IFLA_INFO_KIND` is not `tun` made the test pass, and broke no test of port losses. The kind is not an identity: a TUN or TAP device that takes the index would still be counted.
- **Fix:** when the kernel reports that the device has left, the port drops all that uses its index, and finds it again by its descriptor.
- **Test:** `test_frames_of_a_device_with_the_index_of_a_moved_one_are_not_counted`.
