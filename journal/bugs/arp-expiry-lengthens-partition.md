# The kernel's ARP check lengthened a partition

- **Found by:** a model's independent test of several machines.
- **Symptom:** A partition of 4.6 s lost 2,120 packets with a `hold_timeout` of 5 s.
- **Cause:** UDP confirms no ARP entry, so the kernel checks it every 20 to 50 s. A check that failed in the partition was retried only once a second.
- **Fix:** A link that is up sends with `MSG_CONFIRM`. With default sysctls, the entry then outlasts over 20 s of silence. A [loss of the carrier](carrier-loss-outlasts-hold-timeout.md) still evicts it.
- **Cost:** None.
- **Test:** `tests/system/test_neighbor_confirmation.py`.
