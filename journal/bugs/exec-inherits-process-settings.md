# A program under `netns exec` ignored SIGXFSZ and had another umask

- **Found by**: a model's independent test of recent fixes.
- **Symptom**: after `umask 277`, the program had umask 077 and an ignored SIGXFSZ.
- **Cause**: `suvi` changes both for its own files, and both outlast `exec`.
- **Fix**: SIGXFSZ has an empty handler, which `exec` resets. The umask is restored just before `exec`.
- **Cost**: none.
- **Test**: `test_exec_passes_on_the_umask_and_ignored_signals`.
