# `run` printed an achieved load of 0 beside other programs' traffic

- **Found by:** a model's trial of `run` with an empty flow file, to schedule faults under real applications.
- **Symptom:** "Achieved load 0.0 Mbit/s" beside 46 Mbit/s of TCP.
- **Cause:** The row counts only what the traffic hosts receive, and did not say so.
- **Fix:** Without flows, the two rows of the flow file are left out. The byte counters of the other ports give two rows and two fields of their own, and a note says what each covers.
- **Test:** `test_run_without_flows_reports_the_load_of_other_programs`.
