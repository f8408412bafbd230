# The last resort sent data into a cut link

- **Found by:** a model's reading of the routing rules.
- **Symptom:** Traffic returned to a cut link after the deadline of `failover`, if the other path had just begun to lose 95% or its switches were starved (simulated).
- **Cause:** With every path down, data took the one with the shortest silence. The working path can have been silent for longer than the cut one.
- **Fix:** Data takes a link that is down only within the dead interval after a new echo, which a cut link never has. Acknowledgments and requests still take silent links, so the evidence by which packets are given up is the same.
- **On real processes:** Saturated `small` with no logged fault, whose switches were stopped in 16 groups for a third of the time and 30 ms in the mean, failed `failover` in 3 of 7 runs, by 22 to 34 P. With this fix and the others to failover, none of 7 did, and the latest send took 8.3 P. That resembles the failures under CPU steal, but does not prove their cause.
- **Not built:** Grading a link as lossy after one report would not cover starved switches, whose cut and working links look alike until the next echo.
- **Cost:** A packet can wait for a starved neighbor's next run before it is sent. Of 6,000 `slow-checks` seeds, one missed a deadline before and none after.
- **Test:** `LateFailoverTest.CutLinkStaysUnusedBesideALinkThatHasJustBecomeVeryLossy` and `CutLinkStaysUnusedBesideAStarvedSwitch`.
