# A detour around a link with a long delay displaced another flow

- **Found by:** a model's test of [an earlier fix](degraded-link-left-for-a-slow-detour.md).
- **Symptom:** With 5 P of delay on a direct link, its traffic filled the detour, and another rack's flow there lost a part of its rate (simulated).
- **Cause:** Such a detour counted as full only with a standing queue, but the other flow's ToR yields before one forms.
- **Fix:** The detour waits for a queue only while its load is the sender's own. If the remainder of the path is 20 points busier than the first link explains, the limit is 84%, as beside a link with loss.
- **Cost:** The overflow then crosses the delayed link, and holds up its own flow.
- **Test:** `UnequalPathsTest.DetourAroundALinkWithALongDelayDoesNotDisplaceAnotherFlow`.
