# `down` missed a fabric that release 0.3.0 had started in `/tmp`

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: after the installation, `down` stopped 0 of 40 switches and exited with 0, and `up` found the ports in use.
- **Cause**: the fabric's directory in `/tmp` had moved one level down, and only the new path was searched.
- **Fix**: the parent counts as the fabric's directory if it holds a manifest.
- **Cost**: none.
- **Test**: `test_down_stops_a_fabric_with_the_earlier_layout_in_tmp`.
