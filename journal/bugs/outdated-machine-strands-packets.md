# A machine that missed an apply stranded packets

- **Found by:** a model's independent test of several machines.
- **Symptom:** Packets from a new rack, or to a new host, stayed in custody without end and blocked their sender. `health` exited with 0 everywhere.
- **Cause:** An outdated switch discarded records of an unknown rack or host port as malformed, while the map showed a trusted route. Silence on a trusted route never expires.
- **Fix:** Each switch floods its numbers of racks and hosts. The paths to a rack leave out the switches that lack it, and a ToR takes a rack for cut off unless some path has both racks throughout. A transit switch forwards records from an unknown rack. An egress ToR reports an unknown port as disconnected. `health` names a switch with other numbers.
- **Cost:** 2 to 5 bytes in each switch's map entry, and one more path search for each distinct number of racks.
- **Test:** The last two tests of `tests/system/test_topology_mismatch.py`.
