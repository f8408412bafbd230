# `up` discarded the frames that waited for a dead ToR

- **Found by**: a model's independent test of the port holders.
- **Symptom**: with all switches dead, a host's writes succeeded. `up` then replaced the fabric and deleted them, uncounted.
- **Cause**: `up` looked only for packets in custody. Before the holders, those writes had failed.
- **Fix**: `up` also refuses while a dead ToR's input files, connections or TAP devices have frames, as `apply` and `netns delete` do.
- **Test**: `test_up_refuses_to_discard_frames_that_wait_for_a_dead_tor`.
