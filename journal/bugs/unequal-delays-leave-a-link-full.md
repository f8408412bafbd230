# A link among unequal delays can stay over 90% (open)

- **Found by:** the balance sweep, with `--family delays`.
- **Symptom:** In 2 of 800 seeds, a link averages 90 to 96% under steady load beside a path under 50% (simulated).
- **Cause:** Not traced to its end. A slow hop's share follows one weight for each rack, which reacts more slowly than the other shares and is the same for all slow hops.
- **Fix:** None. Both seeds fail before and after [the fixes to that weight](slow-hops-leave-fast-hop-full.md), which ended most such failures on other graphs. Seed 10117, at 91%, fails only with them.
- **Test:** `test_balance_holds_among_unequal_delays`, expected to fail.
