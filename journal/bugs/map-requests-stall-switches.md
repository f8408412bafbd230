# `apply` stalled one switch after another on `large`

- **Found by:** [a machine's replacement under load](../large-on-many-machines.md). On busy machines, the switches stalled for 2 to 4.5 s each without heartbeats, in descending order and 1 s apart, and the machine's memory grew by 1.6 GB.
- **Cause:** While `apply` waits for a lost rack's `hold_timeout`, it reads the map of a local switch again and again. The switch built a JSON object for each of 98,304 link ends, and forwarded nothing meanwhile. With a small share of a saturated core that outlasted the request's 1 s, so the command asked the next switch. The command itself searched the fabric twice for each of 32 racks in each poll.
- **Fix:** A switch's links are one flat array. On 448 switches a response takes 2.2 to 4.0 ms instead of 5.0 to 9.2, and the switch's peak memory no longer rises. Racks that are in the same files share a search.
- **Wrong guesses:** that the hypervisor had stalled the switches, and then that the traffic hosts had. The order of the stalls refuted both.
- **Test:** `test_map_response_has_no_object_for_each_link`.

The same run showed three defects of the lab. The first two have no test, because they need millions of flows:

| Defect | Fix |
|---|---|
| When a machine fell silent, `run` passed over all 32 million flows under a lock. Its hosts stalled for 2 to 12 s, against at most 0.5 s without a silent machine, and a host that reads nothing for `hold_timeout` loses packets | Above a million flows the pass has its own thread |
| The merge had not ended after 450 s: for each of 570,000 incomplete flows and each short stall of its hosts, it read all snapshots | Each rack's range of `hold_timeout` is computed once. Before that, it also searched the paths from each rack after each change; connected racks now share a search |
| Both verdicts failed for a saturated machine whose hosts' threads were 4 s late at p99, because only a sleeping thread recorded the stalls, and it kept running | Each thread records its own. This one has a test: `test_stall_of_the_hosts_leaves_their_losses_undecided[stop_host_threads]` |
