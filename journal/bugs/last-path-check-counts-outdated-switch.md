# The last-path check counted a switch that lacked the rack

- **Found by:** a model's independent test of operator commands.
- **Symptom:** after a rack was added on one machine only, `drain` took the one spine that knew it, and exited with 0. 1,449 of 1,870 packets were dropped.
- **Cause:** the check took every switch in the map for a path to every rack.
- **Fix:** it reads each switch's rack count from the map, as routing does. An outdated switch ranks as a failed one.
- **Failed attempts:** taking it for absent let `drain` take a new rack's last link, since no path got worse. Reading only remote switches missed those of a killed `apply`.
- **Cost:** none.
- **Test:** `test_switch_whose_file_lacks_a_rack_is_no_path_to_it`, `test_local_switch_that_missed_a_new_rack_is_no_path_to_it`, `test_rack_that_another_machine_lacks_keeps_a_link`.
