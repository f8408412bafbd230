# An invalid row above the header was skipped

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** A flow row above the header with an ambiguous size was left out without a warning.
- **Cause:** Any row that failed to parse counted as a title.
- **Fix:** A row with every required field, most of which begin with a digit, is refused.
- **Failed attempts:** One number as the criterion refused titles such as `Faults, run 3, 2024`.
- **Cost:** A title of that form is refused too.
- **Test:** `TitleRowTest.InvalidDataRowIsNoTitle`.
