# One client could exhaust or block the exporter

- **Found by**: a model's independent test of several machines.
- **Symptom**: a request with 2,600 ranges took 415 MiB, a chunked body twice its size, and four clients that sent one byte a second blocked every scrape.
- **Cause**: cpp-httplib 0.11 limits neither lines, chunked bodies nor ranges, has a timeout only for each read, and gives each connection a thread.
- **Fix**: `BoundedHttpServer` polls the sockets, and the library parses and answers each request in memory. A request has at most 8 KB and 30 s, ranges are ignored, and the 33rd connection replaces the oldest.
- **Cost**: no keep-alive and no Brotli. A client that connects without pause can still displace others.
- **Test**: `tests/system/test_exporter_limits.py`.
