# A link fault beside `apply` could be lost

- **Found by**: a model's independent test of operator commands.
- **Symptom**: `fault cut` exited with 0, and the link was not cut: twice in 2,600 runs of `apply`.
- **Cause**: a starting switch copied the link's controls, and wrote them back over the fault.
- **Fix**: a generation number marks each change of the ports. Faults, `undrain` and the readers of link counters repeat an access that overlaps one.
- **Cost**: none on the packet path.
- **Test**: `AccessThatOverlapsAChangeOfPortsIsRepeated` in `tests/unit/emulation/shared_state_test.cc`.
