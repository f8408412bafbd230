# A restored device's shaper ignored a later `apply`

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** a blocking sender lost a quarter of its datagrams, for good.
- **Cause:** `netns add` installed a shaper without recording its rate, and `apply` trusted the record.
- **Fix:** it records the rate.
- **Cost:** none.
- **Test:** `test_restored_device_follows_a_later_rate`.
