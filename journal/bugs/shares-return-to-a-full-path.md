# Shares kept or returned traffic on a full path

- **Found by:** the balance sweep with every packet sampled, and traces of the shares. Each fabric failed with several seeds of the simulator.

| Seeds | Cause | Fix | Failing seeds of the simulator, before and after |
|---|---|---|---|
| `clos` 810137 | One path lost datagrams on its first link, and the other on a later one. The policy took the first for a slow hop. The route did not, since no hop was clean, so the slow weight stayed zero and the hop got nothing for good | The policy does so only beside a clean hop | 3 of 6; 0 of 12 |
| `detours` 810086, 810087; `graphs` 810056 | A cut link left the topology after `hold_timeout`. The change of capacity reset all multipliers, also that of a hop which other traffic filled | A hop without a share keeps its multiplier while its path's load is at least 80% | 15 of 18; 2 of 18 |

With these fixes and [that for long queues](load-alternates-between-slowed-links.md), 4 of 1,300 fabrics from seed 810000 fail, against 10 (simulated; 400 of each family, and 100 of `detours`). Two fail after their load has ended, and [two by a slow weight](unequal-delays-leave-a-link-full.md). The two fixes above were made on these seeds. Of 975 others from 920000, 2 fail against 5. Those two, `graphs` 920132 and 920203, have lossy links, also failed before, and were not traced.

- **Not chosen:** Skipping the reset for every full hop. After a spine's failure all remaining hops can be full, and their low multipliers would herd the traffic onto the returning one.
- **Test:** `test_balance_holds_with_every_packet_sampled`.
