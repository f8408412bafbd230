# A stopped `run` fails on the losses of its own stall

- **Found by:** a model's independent test of a stopped `run`.
- **Symptom:** after a SIGSTOP of 13 s without any fault, `order` and `accounting` fail: "tor-0 gave up 293 packets for the reason hold_timeout, which no fault explains". A stop of 3 s passes. The hosts read nothing for over `hold_timeout`, so the ToR may give the packets up.
- **Cause:** the checker has a stall of the hosts only as a bucket in a lateness histogram, without a time or a host.
- **Fix:** a thread of `run` wakes every 20 ms and records each gap of over 60 ms in its machine's `host_stalls`. A gap of at least `hold_timeout` excuses `hold_timeout` losses to that machine's hosts, within the time limits of an outage. The histogram would excuse losses at any time, and the collector's polls also wait for locks.
- **Cost:** one thread, and one optional field in results. A stall of a single host thread excuses nothing. A model's independent test found the excuse too wide: a stop of 1.02 s with a `hold_timeout` of 1 s excused 46 packets that a link with 99.99% loss cost 0.6 s later.
- **Second fix:** The stall is no fault of the fabric, so a loss that needs it makes both verdicts `not_exercised`. It covers only counts that rise within 50 periods of its end, since the hosts then read again.
- **Test:** `test_stall_of_the_hosts_leaves_their_losses_undecided`, `HostStallTest`.
