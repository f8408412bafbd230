# An edited fct_s or status was accepted

- **Found by:** a model's independent test of the report page.
- **Symptom:** `report` showed other figures than the edited `flows.csv`, without an error.
- **Cause:** It did not read these columns.
- **Fix:** They must agree with `start_s` and `finish_s`.
- **Cost:** Two more columns are parsed.
- **Test:** `test_edited_derived_column_is_refused`.
