# Two racks at one position got each other's packets

- **Found by:** a model's independent test of several machines.
- **Symptom:** One machine ran a file with another rack at the same position. About 200 of 3,280 packets between up-to-date machines reached the wrong host, and 1,100 were lost. No link was down.
- **Cause:** A hello compared only the labels of its link's two ends, and links between machines join no ToR. Both ToRs flooded one label, and outbid each other's map entries.
- **Fix:** A hello carries the number of racks and a hash of their names; the end with the longer list checks that the other is a prefix of it. That relation is not transitive, so a ToR's map entries carry the hash too, and a switch with another rack at that position ignores them. Records travel to a rack only through switches that have it.
- **Failed attempts:** Ignoring the entries of all racks beyond a switch's own list made the maps disagree about paths through a new ToR, which stranded packets between old racks. A model's independent test found that.
- **Cost:** 12 bytes in a hello, 4 in a ToR's map entries, and 4 for each rack in a switch's configuration. The wire version is 4.
- **Test:** `LinkTermsTest.RackListsMustBePrefixesOfOneAnother`, and the first two tests of `tests/system/test_topology_mismatch.py`.
