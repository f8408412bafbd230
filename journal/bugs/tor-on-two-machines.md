# A ToR that ran on two machines got the other's packets

- **Found by:** a model's reading of the link handshake.
- **Symptom:** Two machines' files each place one ToR, of the same name and position, on their own machine. Of 600 packets to its host, 143 arrived, 254 reached the other machine's host, and the rest neither. With both hosts sending, a third got 419 of 1,200 packets, of which 193 were duplicates. `health` reported nothing.
- **Cause:** Links compared the ToRs' names, but not where they run. Other ToRs took the two processes for one that keeps restarting without its state. Each took an egress channel from the other, which erased the record of its deliveries.
- **Fix:** A machine is identified by its lowest rack. The hash of the rack list, in hellos and map entries, covers that rack for each ToR. A hello's hash also covers it for the link's two ends. So links between files that place a ToR differently stay down. Besides, an egress ToR saves the window of a replaced owner, and `health` names a ToR whose map entry keeps alternating between incarnations.
- **Rejected designs:** Hashing addresses would close that case. But files differ in addresses behind a relay, as in `test_remote_links.py`, and while a machine is replaced by one with another address; all links between such files would stay down. Refusing a replaced owner for good would block the surviving process once the other is stopped.
- **Cost:** After a ToR has moved to another machine by `down` and `up`, machines that still run the old file have no link to those with the new one. Up to four saved windows for each channel that has changed its owner.
- **Since then:** [Moves](../switch-moves.md) have replaced the lowest rack in the hashes, and the test of the link terms.
- **Test:** `test_tor_on_another_machine_than_in_the_senders_file_gets_no_packet`, `test_tors_on_distant_machines_with_other_racks_do_not_meet`, `LinkTermsTest.EndsMustAgreeOnTheCommonRacksThatTheirMachinesRun`, `ReturningOwnerTest` and `test_tor_that_runs_on_two_machines_is_reported`.

## Two machines with exactly the same racks

- **Symptom:** Each was linked only to machines whose files name it. `health` reported that, but packets reached either process.
- **Fix:** A map entry carries a hash of its machine's own address and lowest rack, so no two files need equal addresses. A ToR that receives its own entry with another hash takes no record from other racks for 64 P. A running twin keeps outbidding it, which renews that, and after 64 P both flood their links as removed. A ToR also takes a rack for cut off if the rack's hash is not that of its own file, while a live switch has that one. If that switch falls silent, the packets wait until its links are removed.
- **Failed attempts:** Flooding the removal as an ordinary change: the urgent entries of a duplicate transit switch starved it, so packets were never given up, in 21 of 24 runs at 1 Mbit/s. It is urgent now, and 0 of 24 failed. Taking any switch of the topology for live: after a move, a dead one's entry made senders drop a third of their packets in a model's independent test (`OnlyALiveSwitchOnTheExpectedMachineCutsARackOff`). Four more bytes in every entry shifted three simulated results on one machine beyond their margins. The hash of the default machine is zero now, and is not sent.
- **Cost:** Four bytes in the entry of each switch off 127.0.0.1. A ToR that has moved receives 64 P later. While both instances run, neither serves other racks. A paused or partitioned instance cannot be told from a dead one.
- **Test:** `test_second_machine_with_the_same_racks_gets_no_packet`, `test_machine_that_runs_at_two_addresses_gets_no_packet_until_one_stops` and `FenceTest`.
