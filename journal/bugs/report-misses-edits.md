# `report` accepted an edited `flows.csv` and compared different workloads

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** Two swapped `ideal_fct_s` cells turned a slowdown of 1.12 into 90.5. Workloads that differed in `after` or `job` gave no warning.
- **Cause:** The digests left out those columns.
- **Fix:** Two more digests cover every column that is read, the jobs and the dependencies.
- **Cost:** Earlier results lack them, and are checked as before.
- **Test:** `tests/system/test_result_figures.py`.
