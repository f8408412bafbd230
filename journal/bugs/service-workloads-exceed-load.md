# `checkpoint` and `rebuild` exceeded `--load` several times

- **Found by:** an independent tester, a model.
- **Symptom:** With `--load 0.5`, `checkpoint` put 1.25 on a host link of `small`, and up to 7.7 on an oversubscribed pod.
- **Cause:** The objects were sized by one end's host link alone, although the option names the busiest resource.
- **Fix:** With `--load`, the drawn objects are measured and scaled. Without it, the files are unchanged, so the documented figures stay comparable.
- **Test:** `LoadOfACheckpointOrRebuildIsThatOfTheBusiestResource`.
- **Cost:** A script that gives `--load` gets fewer bytes. `--duration` alone gives the former sizes.
