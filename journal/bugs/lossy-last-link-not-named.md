# A lossy last link was not named

- **Found by:** a model's independent test of the report page.
- **Symptom:** With three uplinks cut and the fourth losing 99%, incomplete flows were *unknown*, and `accounting` named no ToR.
- **Cause:** Only a dead link ended a path, and the evidence had only the sum of the packets in custody.
- **Fix:** A lossy link is named while no better shortest path exists. The evidence lists the ToRs that hold packets.
- **Cost:** One optional field in evidence.json.
- **Test:** `test_lossy_last_link_and_tors_with_custody_are_named`.
