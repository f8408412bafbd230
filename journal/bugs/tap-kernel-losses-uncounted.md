# Frames that the kernel lost before a TAP port were in no counter

- **Found by:** a model's review of the exceptions in the guarantees, and a model's independent test of host ports.
- **Symptom:** a kill lost the frames in the device and in its shaper, and all that the host sent until the next start, uncounted. A dropped `UDP_SEGMENT` send counted as one packet.
- **Cause:** a start took the kernel's drop counters as its baseline. Those count socket buffers, not segments, and omit the queues that a close and the loss of the carrier empty.
- **First fix:** the baseline is in `SWITCH.state`. Each device also gets an eBPF counter of sent segments on its tcx hook, which `suvi down` removes from a user's own device. Before Linux 6.6, a device that Suvi creates gets the same program as a `clsact` filter: on 6.1, a kill's 600 lost frames were counted, against none before. When the queues are empty, what was sent and not read is lost. The port keeps the counter open, so that it outlasts a deleted device. Beside a dead ToR, `netns delete` stores its last value for the next start.
- **Failed attempts:** The first version settled only after a drop that the kernel had counted. A model's independent test set a port down with a backlog in its shaper: 843 frames were missing, and counted only at a later crash. Now two readings in a row that miss frames suffice. Not built: the statistics of a `clsact` qdisc count segments too, but it would take the host's ingress handle and mix in received packets. A counter in the shaper's filter does not run without a carrier.
- **Cost of that:** one atomic addition for each sent packet. Before Linux 6.6, the host cannot add an `ingress` qdisc beside `clsact`. A user's own device may need one, as for libvirt's rate limits, so it has no counter there.
- **Without the counter:** A ToR without root cannot load it either, and an egress filter on a user's device [invalidates it](redirected-frames-counted-as-lost.md). A kill then left 50 of 50 queued frames in no counter. Such an account now settles with the segments that the root qdisc has dequeued, for two more netlink requests in each reading. With 4 pauses, 4 kills and 8 handovers among 81,000 datagrams, the count was exact under `pfifo_fast` and `pfifo`, and 25 short under `tbf`.
- **Left open by that:** That number is a lower bound. It omits the qdisc's own backlog, wraps at 2^32, begins again with a new qdisc, and is zero under `noqueue`. `tx_dropped` mixes frames that the qdisc has dequeued with those that it never saw, so the account takes the larger count: 100 for 50 queued frames and 100 sent without a carrier. An account that began with the counter has no baseline for the qdisc.
- **Fix:** a crash no longer closes the device, so its frames are delivered. Every device also has a counter behind its qdisc or filters, which needs neither tcx nor `clsact`. The qdisc's lower bound matters only if both holders die with a ToR that may not use eBPF. See [Pausable ports](../pausable-ports.md).
- **Test:** `tests/system/test_port_losses.py` and `test_each_datagram_of_a_dropped_segmented_send_is_counted`.

A count of fragmented UDP seemed short during kills, but is exact. Without a carrier, Linux gives a datagram up after its first fragment: 100 datagrams of six fragments added 100 to `tap_kernel_drop` and to `IpFragFails`, and none to `IpFragCreates`.
