# Closed standard descriptors corrupted a capture and falsified the status of `up`

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: with `>&- 2>&-`, `capture --output` wrote its messages into the pcap file, and `up` exited with 3 but left the fabric up. After `umask 0177`, `up` made a directory that its owner could not enter.
- **Cause**: the first files that a command opened got the descriptors 1 and 2. `up` took a failure to print its summary for a failure to start.
- **Fix**: each command opens `/dev/null` on a closed descriptor, and removes the owner's bits from its umask. `up` only warns if it cannot print the summary.
- **Cost**: none.
- **Test**: the tests of output and umask in `tests/system/test_start_conditions.py`.
