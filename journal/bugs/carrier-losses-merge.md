# Two short carrier losses count as one long outage

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** A carrier was down for 3.3 s, up for 0.5 s and down for 3 s, and 2,676 packets were given up.
- **Cause:** Probably no ARP retry falls between the two.
- **Fix:** None; open.
- **Test:** None: the trigger depends on the phase of the kernel's ARP timer.
