# A rename changed a key of evidence.json

- **Found by:** a comparison of all keys that 0.4.0's manual produces with today's.
- **Symptom:** `report` read a stored `excused_flow_count` as 0, and left those flows out of the verdict's text.
- **Cause:** the keys are the fields' names, a missing key keeps its default, and every fixture had the value 0.
- **Fix:** the field has its stored name again. No other key had changed.
- **Test:** `test_stored_count_of_exempt_flows_is_read`.
