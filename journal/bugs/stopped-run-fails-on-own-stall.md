# A stopped `run` fails on the losses of its own stall

- **Found by:** a model's independent test of a stopped `run`.
- **Symptom:** after a SIGSTOP of 13 s without any fault, `order` and `accounting` fail: "tor-0 gave up 293 packets for the reason hold_timeout, which no fault explains". A stop of 3 s passes. The hosts read nothing for over `hold_timeout`, so the ToR may give the packets up.
- **Cause:** the checker has a stall of the hosts only as a bucket in a lateness histogram, without a time or a host.
- **Fix:** open; no code was tried. The histogram cannot serve as evidence: it would excuse losses at any time of the run. The hosts must record each stall of at least `hold_timeout` as an interval, which excuses only `hold_timeout` losses of packets to those hosts.
- **Test:** `test_stall_of_the_hosts_explains_their_losses`, an expected failure.
