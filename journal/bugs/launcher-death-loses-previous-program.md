# After the launcher's death, a failed upgrade kept the new program

- **Found by:** a model's reading of `restart`.
- **Symptom:** The rollback starts the installed program, and the command says so.
- **Also:** a `fault restart` of the switch during its upgrade makes the launcher forget the previous program.
- **Cause:** The installation has replaced the previous program's file, which only the launcher held open.
- **Fix:** The command holds the file too, and names its descriptor in `/proc` when it asks for the previous program.
- **Cost:** One descriptor for each program. A launcher with fewer privileges than the command, or in another pid namespace, cannot open that path, and has only its own record.
- **Test:** `test_previous_program_returns_after_the_launcher_died`.
