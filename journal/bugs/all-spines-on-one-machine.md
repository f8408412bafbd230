# A placement put every spine on one machine

- **Found by**: a model's independent test of several machines.
- **Symptom**: with 4 pods, one spine for each plane and 3 machines, the failure of the first machine lost 1,605 of 1,850 packets between the other two.
- **Cause**: `generate` spread only the spines of one plane, and the placement of unlisted switches balanced only port counts, which also put all aggregation switches of a split pod on one machine.
- **Fix**: both placements are tested against the failure of each machine, and move the spines, or else all switches without hosts, if it separates racks of the others. `generate` warns if the shape leaves no such placement.
- **Cost**: the affected shapes have a less even load. No other placement changes, and no ToR of a stored file moves.
- **Test**: `MachineFailureTest` in `tests/unit/management/topology/machine_failure_test.cc`.
