# A number with a digit group and a unit was read 1,000 times too small

- **Found by:** a model's independent test of verdicts, results and input files.
- **Symptom:** `"1,500 KB"` was 1,500 bytes, `"1,000 Mbps"` was 1 Mbit/s, and the size `16.000` in a distribution was 16 bytes, all without a warning.
- **Cause:** `NormalizeNumber` looked for digit groups in the text with its unit, found none, and took the comma for a decimal mark. Distributions did
  not use it, and `ParseInteger` read `16.000` as 16 in topologies, options and imported files.
- **Fix:** The unit is split off first. A separator before three digits is an error unless it is the decimal mark that the delimiter implies and the
  unit has fractions. A bare time such as `1.250` in a file with semicolons stays 1.25 s, since programs write such files.
- **Cost:** Files with such a number are now refused, with its line.
- **Test:** `DigitGroupTest`.
