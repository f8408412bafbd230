# `report` crashed on an index out of range in a result's topology

- **Found by:** an independent tester, a model.
- **Symptom:** SIGSEGV after a link, switch or host index in `evidence.json` was changed.
- **Cause:** The evidence was checked against its topology, but the topology not against itself.
- **Fix:** `ParseTopologyJson` checks every index, for results and the fabric's manifest alike.
- **Test:** `SummaryTest.DamagedOrNewerEvidenceIsRefused`.
