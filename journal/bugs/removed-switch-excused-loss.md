# A switch that apply removed counted as an outage

- **Found by:** a model's independent test of the verdicts.
- **Symptom:** After one spine had replaced another, `order` passed with 80 packets lost.
- **Cause:** Paths were computed in the topology of the run's start, with the link states of before the change.
- **Fix:** From the change on, the run records each local switch's usable neighbors and drain by label, added switches included. Paths are searched in
  those snapshots. Without them, or without another machine's, only a ToR that does not run is an outage.
- **Failed attempts:** Taking all paths for unknown failed a correct run that had a long partition after the change.
- **Cost:** After a change, the run reads every switch's ports each 20 ms.
- **Test:** `ExpiredExcuseTest.*TopologyChange*` and `RemovedSwitchIsAnOutageOnlyWithoutAnotherPath`, `tests/system/test_apply_during_run.py`.
