# An undrained switch attracted more than its share

- **Found by**: a model's independent test of the core.
- **Symptom**: after `suvi undrain`, one of eight switches got 30% more than its share for 5 P.
- **Cause**: the utilization of its links had decayed to zero, which all ToRs saw at once.
- **Fix**: when a link or its switch is undrained, its utilization starts as full, as in a new session. The excess is now at most 3%.
- **Cost**: the switch takes about 20 P to reach its share.
- **Test**: `UndrainTest.UndrainedSwitchGetsNoMoreThanItsShare`.
