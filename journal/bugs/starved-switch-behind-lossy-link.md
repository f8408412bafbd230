# A starved switch behind a lossy link was taken for dead

- **Found by:** a model's independent test of slow machines.
- **Symptom:** A ToR ran for 2 ms every 3.5 s, and its only link lost 10 to 70%. In 2 to 8 of 12 runs, 100 to 200 packets for it were given up.
- **Cause:** Each run sent one keepalive and few other datagrams, and a starved switch sends no [bursts](lossy-link-is-removed.md). If those were lost, the neighbor saw 7 s of silence.
- **Fix:** The keepalive after a stall is repeated in one batch, once for each 1/32 of `hold_timeout` that the stall lasted. A switch sends at most 64 on all links together, so a short run still reaches each link. The links that it knows to lose datagrams then share another 64.
- **Failed attempts:** Without the shared limit, each of 64 links got 24 keepalives after a stall of 3/4 of `hold_timeout`, instead of one (`LinksShareOneLimit`), and the switch behind a new loss of 90% was still taken for dead.
- **Remains:** A starved switch has too few samples to notice a new loss, and 32 datagrams on every link would overload a starved machine further. The higher the loss and the more links share a limit, the likelier all repetitions on one link are lost. With one link, 70% and stalls of 3.5 s, that is once in 2,500 stalls.
- **Cost:** Up to 32 small datagrams on each link, and 64 on a lossy one, in `hold_timeout`, only after stalls of over a sixteenth of it.
- **Test:** `StallKeepaliveTest` and `StarvedSwitchWithManyLinksIsHeardOnItsLossyOne`. `StarvedSwitchIsHeardOnALinkThatHasJustBecomeLossy` is an expected failure. With 70% loss on real processes, 5 of 6 runs lost packets before, and 0 of 6 after.
- **Final fix:** [Heartbeats](../heartbeat.md) replace all of this. A switch that waits for a core sends them on time. One that was stopped as a whole sends up to 128 copies of one on each link, in two system calls, and a loss of 90% takes all of them once in 700,000 stalls. Both tests of `SlowNeighborTest` pass.
