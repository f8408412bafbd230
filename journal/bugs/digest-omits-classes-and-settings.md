# A generation covered neither classes nor settings

- **Found by:** an independent tester, a model.
- **Symptom:** `health` did not warn of a machine that had missed such a change, and a stated generation could be used twice.
- **Cause:** The digest left out the settings on purpose, because `auto` is resolved on each machine, and the classes by oversight.
- **Fix:** It has both. On several machines, `auto` assumes the same cores everywhere, and `apply` [now resolves it](apply-keeps-auto-values.md) as `up` does.
- **Cost:** Machines that were started with different `--set` options warn of each other.
- **Test:** `TopologyChangeTest.DigestCoversSettingsAndClasses`.
