# Segmentation wrote wrong TCP checksums under a source route

- **Found by:** a model's independent test of clients and connectors.
- **Symptom:** TCP with the LSRR option made almost no progress.
- **Cause:** the port summed the IP header's destination, which is then the first hop.
- **Fix:** with IP options, it derives each checksum from the kernel's partial one.
- **Cost:** none.
- **Test:** `FrameSegmenterTest.ChecksumHasTheFinalDestinationOfASourceRoute`.
