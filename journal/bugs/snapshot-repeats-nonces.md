# A memory snapshot that was restored twice revealed plaintext

- **Found by:** a model's reading of the code.
- **Symptom:** Two copies of a switch seal different payloads under one key and nonce. With OCB, equal plaintext blocks then give equal ciphertext blocks, and the mode's security claims end.
- **Cause:** The copies share all state, including the session's key and next sequence.
- **Fix:** The cipher is AES-256-GCM-SIV, which resists a repeated nonce: an observer learns only whether two datagrams are identical. [GCM with a synthetic nonce](../sealing.md) has since replaced it, with the same property.
- **Rejected design:** New keys after a clock jump or a stall. The guest's monotonic clock need not show a restore, and a snapshot can fall between the check and the encryption.
- **Cost:** Sealing takes 413, 768 and 2,493 ns for 64, 1,446 and 8,946 bytes, against 135, 275 and 830 ns with OCB (one run of the library alone). A switch takes 32 to 37% more CPU time for each sealed byte at an MTU of 1,500 (two pairs of runs), and 67 to 70% more at 576 (one pair), on a busy machine. It needs libgcrypt 1.10.
- **Test:** `SealingTest.RepeatedSequenceRevealsNoCommonPartOfTwoPayloads`.
