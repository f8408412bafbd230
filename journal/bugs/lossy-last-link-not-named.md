# A lossy last link was not named

- **Found by:** a model's independent test of the report page.
- **Symptom:** With three uplinks cut and the fourth losing 99%, incomplete flows were *unknown*, and `accounting` named no ToR.
- **Cause:** Only a dead link ended a path, and the evidence had only the sum of the packets in custody.
- **Fix:** A lossy link is named while no better shortest path exists. The evidence lists the ToRs that hold packets.
- **Cost:** One optional field in evidence.json.
- **Test:** `test_lossy_last_link_is_named`, `test_lossy_link_beside_an_intact_path_is_named_only_if_it_lost_a_copy`, `test_tors_with_custody_are_named` and `AccountingFailsOnPacketLeftInCustody`.

## The first test depended on its seed

It sent 1 MB over a last link with 99% loss, and expected the run to end with packets in custody. That needs a gap longer than the drain's timeout, which is a matter of chance.
With seeds 1 to 9 (simulated), the flow completed once in the code of 415dadfc, and three times at the end of 0.5.0. d6c85b9d, which grades a silent link two periods
earlier or later, changed the outcome of seed 1: the flow completes after 6,123 s. None of the 18 runs gave up a packet.

| Replacement | Result (simulated) |
|---|---|
| 10 MB, to make completion improbable | Always incomplete, but custody still drained in 12 of 15 runs on four switches, and a run took up to 33 s |
| 99.99% loss, or 99% with a `hold_timeout` of 200 ms | Always incomplete, but **the link was not named**. It is removed before any copy is resent, and the report looked only for the recorded loss of a resent copy |
| The same, and the report takes a loss over 99% for a cut | Wrong guess: with a `hold_timeout` of 500 ms, exactly 99% can remove the link at once too |
| Without a recorded loss, the report names a loss of 95% or more on the last link (chosen) | Named in 20 of 20 seeds at 99%, 10 MB and 500 ms. The ToRs with custody have tests of their own, without random loss |
