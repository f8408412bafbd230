# Failover is late on a severely overloaded machine, without a probe fallback (open)

- **Found by:** the most overloaded run of [another bug](small-packets-sustain-overload.md), which was 0.7 P late.
- **Symptom:** `bench/reference_fabric.py --measure swing --pods 12 --duration-s 12 --plateau-s 2 --set probe_period=100ms` on 3 cores, with 100 busy loops on each for 12 s, failed `failover` in one run of one. It had one violation: a ToR sent data to an aggregation switch 10.4 P after that had stalled. No packet was lost.
- **Cause:** Not established. The ToR had no pause of 5 P in that time, and two of its other uplinks had round trips over 5 P. One candidate: an echo that a switch reads late counts as new from then on, so the link stays a last resort for the dead interval after that. A switch that runs, but is 5 P behind its socket, would thus exceed 10 P with no pause that excuses it.
- **Fix:** Open. Counting from the echo's arrival was not tried: a starved switch could then have no link that is up, and delivery outranks failover.
- **Test:** None. `failover` failed in none of 150 simulated runs with random stalls of up to 30 P, nor of 192 with duty cycles, and no send was late in 1,008 directed orders of stalls under 5 P at the sender and on its other path. The simulator then charged no CPU time, so a running switch was never behind its socket there. With `--cores 1` at about nine times its capacity, 24 runs with four pauses each failed over within 5.9 P. The real scenario has not been run since heartbeats exist.
