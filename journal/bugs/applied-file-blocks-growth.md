# The manual's procedure for growing a fabric failed in two ways

- **Found by**: a model's independent test of several machines.
- **Symptom**: after `apply` of a generated file with one more pod and machine, the new machine had no switch. A rack appended to `applied.yaml` was refused as a renumbering.
- **Cause**: new switches kept the file's machine, which assumed that running ones move. A written topology had the smallest `network` for its racks.
- **Fix**: a machine that would stay empty takes new placement groups from fuller ones. A written topology keeps its file's `network`.
- **Cost**: none.
- **Test**: `tests/system/test_fabric_growth.py`.
