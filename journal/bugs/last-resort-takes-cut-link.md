# The last resort sent data into a cut link

- **Found by:** a model's reading of the routing rules.
- **Symptom:** Traffic returned to a cut link after the deadline of `failover`, if the other path had just begun to lose 95% or its switches were starved (simulated).
- **Cause:** With every path down, data took the one with the shortest silence. The working path can have been silent for longer than the cut one.
- **Fix:** Data takes a link that is down only within the dead interval after a new echo, which a cut link never has. Acknowledgments and requests still take silent links, so the evidence by which packets are given up is the same.
- **Not built:** Grading a link as lossy after one report would not cover starved switches, whose cut and working links look alike until the next echo.
- **Cost:** A packet can wait for a starved neighbor's next run before it is sent. Of 6,000 `slow-checks` seeds, one missed a deadline before and none after.
- **Test:** `LateFailoverTest.CutLinkStaysUnusedBesideALinkThatHasJustBecomeVeryLossy` and `CutLinkStaysUnusedBesideAStarvedSwitch`.
