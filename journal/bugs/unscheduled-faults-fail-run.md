# A ToR crash or pause outside the run's fault file failed a correct run

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** A supervised crash with no loss failed `accounting`: a port had "failed without a fault". `suvi fault kill` and `pause` were missing
  from `faults[]`. `suvi down` during a run stored a broken promise.
- **Cause:** An unannounced crash was dated at the start of the new process, and the action log was read only for wipes.
- **Fix:** The run merges the action log, and the kernel's state of each silent switch, into its faults. An unannounced death begins at the switch's last
  batch. A run whose fabric is stopped exits with 3.
- **Cost:** One read of the process state every 20 ms for each silent switch.
- **Test:** `OutageEvidenceTest`, `tests/system/test_run_interference.py`.
