# Two expected failures raced with a recall

- **Found by:** the sanitizer stage of CI.
- **Symptom:** `test_packet_that_was_sent_to_an_unreachable_tor_follows_its_prefix` passed unexpectedly, in 20 of 24 runs under ASan on busy cores.
- **Cause:** It waited until a ToR had discarded the packet for an absent host, and then killed that ToR. Such packets are now [recalled](wipe-loses-discarded-packets.md) after the stall timeout, so a slow test left nothing to lose.
- **Fix:** The ToR is stopped before the packet is sent. The test skips if the counters show no transmission.
- **The same mistake:** The test of a sender that crashes just before a ToR moves had the same wait, and a sleep of 2 s changed its result. It was deleted, and [the fix of that bug](crash-forgets-quiescence.md) has one in virtual time.
