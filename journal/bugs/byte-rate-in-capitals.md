# A rate in capitals was read as bits

- **Found by:** a model's independent test of input files.
- **Symptom:** `10 MB/S` and `1MBPS` were accepted, as bits, although `10 MB/s` was refused.
- **Cause:** Only the spellings `Bps` and `B/s` were refused, and the rest was compared in lower case.
- **Fix:** A capital B before `ps` or `/s` in any case is refused.
- **Cost:** Not measured.
- **Test:** `ValuesTest.RefusesAmbiguousAndImpossibleRates`.
