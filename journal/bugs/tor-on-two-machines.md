# A ToR that runs on two machines duplicated packets, undetected (partly open)

- **Found by:** a model's reading of the link handshake.
- **Symptom:** Two machines' files each place one ToR, of the same name and position, on their own machine. Of 600 packets to its host, 143 arrived, 254 reached the other machine's host, and the rest neither. With both hosts sending, a third got 419 of 1,200 packets, of which 193 were duplicates. `health` reported nothing.
- **Cause:** Links compare the ToRs' names, but not where they run. Other ToRs take the two processes for one that keeps restarting without its state. Each took an egress channel from the other, which erased the record of its deliveries.
- **Fix:** An egress ToR saves the window of a replaced owner, and restores it if that owner returns. A switch whose map entry of a rack keeps returning to the previous incarnation publishes that, and `health` names the ToR.
- **Still open:** Packets to the rack reach either process, or are given up. Saved windows are in memory, so a restart of the egress ToR while both processes send can still repeat a packet (by reading; no test).
- **Rejected designs:** Neither was built. Refusing a replaced owner for good would block the surviving process once the other is stopped. Hashing each ToR's machine into the rack list would stop the misdelivery, but after a legitimate move of a ToR it would cut off every machine that still runs the old file, and `apply` cannot update the address there.
- **Cost:** Up to four saved windows for each channel that has changed its owner.
- **Test:** `ReturningOwnerTest` and `test_tor_that_runs_on_two_machines_is_reported`. `test_tor_on_another_machine_than_in_the_senders_file_gets_no_packet` is an expected failure.
