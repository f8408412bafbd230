# The time that the checks take

## The mutation suite

It had not run whole since the packet path was rebuilt. It compiled one mutant at a time, and took a test program that ran for over 90 s as a kill. But `sim_test` and `campaign_test` had grown to 109 and 95 s on a busy machine, so no mutant could have been judged by them.

| Option | Result |
|---|---|
| A copy of the source for each job, with the release flags and ccache | Chosen. The copies compile only their mutants. `-w` would change every hash, so the mutated file gets pragmas instead |
| A limit on CPU time instead of wall time | Chosen. One mutant never finishes a simulation |
| A limit on the data segment, against mutants that allocate forever | Failed: with 8 GB, a routing test fails without any mutation, and would have killed all. Each killer now runs again on the original code, which is what showed it |
| Try the last run's killer first | Chosen. On a busy machine at the lowest priority, the first run took over 20 minutes with 14 jobs, and the next 6.6 with 12 (36 minutes of CPU time) |
| Count expected failures as killers | Wrong: two mutants made one pass by chance. Both also fail ordinary tests |

Of 102 mutants, three survived:

- **The undo entry's** had become equivalent. It moved the saving above a line that no longer changes the record.
- **Digests** only save bytes, which no test counted for two equal maps. A new session sends 1,681 bytes for a map of 5,248.
- **A removed rack's channels** lie in chunks of 128, so a table that is one rack too short still has room. The first new test missed that too; it now removes hundreds of racks.

## The continuous integration

It took 24 to 29 minutes on 32 cores. In one run, the sanitized unit tests took about 255 s and then the sanitized system tests 606 s, whose ten workers leave most cores idle. The longest system test took 250 s, and started after two thirds of the others.

- The simulations among the unit tests now run beside the system tests, at a lower priority. The other unit tests still run first and alone, since some use real time.
- The five longest system tests start first, each on its own worker.
- Lint starts after the release tests, so that it competes less with those simulations.
- More workers were not tried: each runs a whole fabric, and the failures under load are already the main cost.
