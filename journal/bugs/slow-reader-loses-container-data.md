# An exited container's TCP data was cut off although it made progress

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: a receiver that read every 3 s got 275 of 700 KB.
- **Cause**: all checks without progress added up to `hold_timeout`, also those that progress followed.
- **Fix**: progress restarts the timeout.
- **Cost**: the release waits longer for a slow reader.
- **Test**: `test_slow_reader_gets_the_last_tcp_data_of_a_container`.
