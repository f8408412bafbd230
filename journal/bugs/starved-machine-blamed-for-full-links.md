# A starved machine was blamed for full links

- **Found by:** a model's independent test of the report page.
- **Symptom:** Flows behind uplinks of 2 Mbit/s named a starved machine, and took as long without the starvation. The note said that the link rates had not set the pace.
- **Cause:** A starved machine ranked before every fabric link, and the note denied a cause that nothing had examined.
- **Fix:** A flow whose every path had a full link does not name the machine. The note excepts such flows.
- **Cost:** None.
- **Test:** `test_full_links_take_precedence_over_a_starved_machine`.
- **Since:** [Wait samples](../wait-samples.md) have replaced the inference. The test stays.
