# A TAP device reported 10 Gbit/s at any link rate

- **Found by:** a model's test of what monitoring reads.
- **Cause:** nothing set the device's link settings.
- **Fix:** each process of the ToR sets the speed, rounded to whole Mbit/s, when it opens or inherits the device.
- **Test:** `test_device_reports_the_rate_of_its_link` and `test_restored_device_follows_a_later_rate`.
