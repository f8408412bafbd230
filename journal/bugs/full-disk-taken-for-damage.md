# A full disk could be taken for a damaged custody file

- **Found by:** a model's review of the code. It was not reproduced on a real file system.
- **Symptom:** if `fallocate` fails for a range that is already allocated, a recovery deletes its packets, and then fails to start.
- **Cause:** a recovery allocated each chunk again before reading it, and took any failure for a missing chunk.
- **Fix:** outside a tmpfs, a chunk that lies within the file is read whatever `fallocate` returns. The digest still exposes a hole.
- **Cost:** none.
- **Test:** `CustodyTest.RecoveryNeedsNoAllocation` covers the core. No test covers the branch in `CustodyFile::Reopen`.
