# A ToR that runs on two machines goes undetected (open)

- **Found by:** a model's reading of the link handshake.
- **Symptom:** Two machines' files each place one ToR, of the same name and position, on their own machine. Of 600 packets to its host, 143 arrived, 254 reached the other machine's host, and the rest neither. With both hosts sending, a third got 419 of 1,200 packets, of which 193 were duplicates. `health` reported nothing.
- **Cause:** Links compare the ToRs' names, but not where they run. Other ToRs take the two processes for one that keeps restarting without its state.
- **Fix:** None. Hashing each ToR's machine into the rack list would detect it. But `apply` leaves a running switch on its machine when a grown file places it elsewhere, so the files of a working fabric can differ in that, and their links would stay down.
- **Test:** `test_tor_that_runs_on_two_machines_is_reported`, an expected failure.
