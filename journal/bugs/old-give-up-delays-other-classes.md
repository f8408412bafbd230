# One packet that was ever given up delayed control traffic after each restart

- **Found by:** an independent tester, a model.
- **Symptom:** long after one bulk packet was given up, control packets waited 34 to 91 probe periods after each restart of their ToR.
- **Cause:** the stored mark that a class has an unsettled channel was never cleared, and a recovery applies it to all hosts. Their other classes then wait for a request in the congested class.
- **Fix:** the mark is cleared when the class's last channel has settled.
- **Still open:** a mark that a process has inherited stays, since it may concern a host that `apply` has removed and can add again. That takes a restart between the drop and the egress ToR's next report.
- **Test:** `ClassTest.SettledGiveUpDelaysNoOtherClassAfterARestart`.
