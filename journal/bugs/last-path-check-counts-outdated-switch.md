# The last-path check counted a switch that lacked the rack

- **Found by:** a model's independent test of operator commands.
- **Symptom:** after a rack was added on one machine only, `drain` took the one spine that knew it, and exited with 0. 1,449 of 1,870 packets were dropped.
- **Cause:** the check took every switch in the map for a path to every rack.
- **Fix:** it reads each remote switch's rack count from the map, as routing does.
- **Cost:** none.
- **Test:** `test_switch_whose_file_lacks_a_rack_is_no_path_to_it`.
