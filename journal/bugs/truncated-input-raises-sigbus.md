# A large file that was truncated while it was read raised SIGBUS

- **Cause:** Flow and result files of 16 MB or more are mapped, which saves their copy.
- **Fix:** While the mapping exists, a handler replaces it with zeros at the first such fault. The reader then ends, and its result or error gives way to "the file was truncated while it was read". A cut within the last page raises no signal, so the size is checked too.
- **Rejected design:** Reading the file costs its size in memory, up to 4 GB.
- **Test:** `TextFileTest.MappedFileThatIsTruncatedWhileItIsReadIsAnError`.
