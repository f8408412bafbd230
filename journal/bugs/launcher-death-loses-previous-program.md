# After the launcher's death, a failed upgrade keeps the new program (open)

- **Found by:** a model's reading of `restart`.
- **Symptom:** The rollback starts the installed program, and the command says so.
- **Also:** a `fault restart` of the switch during its upgrade makes the launcher forget the previous program.
- **Cause:** The installation has replaced the previous program's file, which only the launcher holds open.
- **Fix:** None. The command would have to hold the file too, and pass it to a new launcher.
- **Test:** `test_previous_program_returns_after_the_launcher_died`, an expected failure.
