# A file size limit killed a ToR with a backlog

- **Found by**: a model's independent test of the operating environment.
- **Symptom**: under `ulimit -f`, a pause of one ToR killed another, with an empty log, and 7,661 of 9,011 packets never arrived. Under a lower limit, `up` died and left its launcher.
- **Cause**: growing a file beyond the limit raises SIGXFSZ, whose default action ends the process.
- **Fix**: both programs ignore the signal, and handle EFBIG as they do a full file system.
- **Cost**: none.
- **Test**: the two tests of the file size limit in `tests/system/test_start_conditions.py`.
