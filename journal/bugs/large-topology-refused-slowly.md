# An invalid topology file of 8 MB took 10 s and 3 GB to be refused

- **Found by:** a model's independent test of input files.
- **Symptom:** a list of 4 million items, within the size limit, took 9.5 s and 1.9 GB. Other forms took 3.1 GB.
- **Cause:** a `YAML::Node` takes about 470 bytes, and the file was parsed a second time to find a second document.
- **Fix:** `YamlDocument` stores the events of one pass in about 24 bytes a node. Such lists take 1.4 to 3.1 s of CPU and 150 to 440 MB.
- **Still open:** yaml-cpp's scanner queues every token of a `{...}` or `[...]` that could be a key, as the root of a JSON file could. That takes up to 4.2 s and 1.9 GB, before the first event.
- **Rejected designs:** a limit on nodes would at most halve the cost, because a valid file can have nearly half as many. Another parser could refuse files that open today.
- **Cost:** none.
- **Test:** `test_invalid_topology_of_8_mb_is_refused_within_256_mb`. `test_invalid_topology_of_8_mb_in_braces_is_refused_within_256_mb` is an expected failure.
