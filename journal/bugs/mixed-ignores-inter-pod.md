# `mixed --inter-pod` kept small flows in their pod

- **Found by:** an independent tester, a model.
- **Symptom:** 390 of 1,624 flows stayed.
- **Cause:** The small flows drew any destination.
- **Fix:** They draw from the other pods. Without the option, the files are unchanged.
- **Test:** `MixedWithInterPodKeepsNoFlowInItsPod`.
