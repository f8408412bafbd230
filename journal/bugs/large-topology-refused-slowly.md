# An invalid topology file of 8 MB took 10 s and 3 GB to be refused

- **Found by:** a model's independent test of input files.
- **Symptom:** a list of 4 million items, within the size limit, took 9.5 s and 1.9 GB. Other forms took 3.1 GB.
- **Cause:** a `YAML::Node` takes about 470 bytes, and the file was parsed a second time to find a second document.
- **Fix:** `YamlDocument` stores the events of one pass in about 24 bytes a node. Such lists take 1.4 to 3.1 s of CPU and 150 to 440 MB. A file that begins with a brace or a bracket is parsed behind a document marker, where its root cannot be a key: 8 MB of JSON take 165 MB.
- **Second cause:** yaml-cpp's scanner queues every token of a `{...}` or `[...]` that could be a key, as a list item could. That took up to 4.2 s and 1.9 GB. The marker does not help there: a nested list still took 1.1 GB.
  `YamlInput` now feeds the parser in chunks, and refuses the file once the heap has grown by 160 MiB since the last node. That list takes 0.5 s and 193 MB instead of 3.4 s and 1.1 GB. The marker now also follows leading comments, so JSON never queues.
- **Rejected designs:** a limit on nodes would at most halve the cost, because a valid file can have nearly half as many. Another parser could refuse files that open today. Counting punctuation instead of memory would also count comments. Inserting a dummy key before such a collection would refuse no valid file, but needs a second YAML lexer to find it.
- **Cost:** a valid collection of over about 700,000 tokens must begin on its key's line, as the error says; 65,536 links with rates still fit. Some syntax errors of JSON files have another message. Of 4,000 mutated files, none changed its exit status.
- **Test:** `test_invalid_topology_of_8_mb_is_refused_within_256_mb`, `test_invalid_topology_of_8_mb_in_braces_is_refused_within_256_mb`, `test_invalid_topology_of_8_mb_in_a_nested_list_is_refused_within_256_mb` and `test_list_of_65536_links_may_begin_a_line`.
