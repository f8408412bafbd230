# A TAP device that existed before `up` overflowed at 1,000 frames

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** a short ToR pause lost 2,000 of 3,000 datagrams as `tap_kernel_drop`.
- **Cause:** only a device that Suvi created got the queue length and the ARP settings.
- **Fix:** every device gets them. A ToR that may not change the length logs that.
- **Cost:** the settings outlast `suvi down`.
- **Test:** `test_existing_device_gets_the_documented_queue_length`.
