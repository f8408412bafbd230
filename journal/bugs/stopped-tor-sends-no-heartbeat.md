# A ToR that ran only for instants was taken for dead (open)

- **Found by**: a rerun of the script of an earlier bug. SIGSTOP and SIGCONT give one loaded ToR 0.5 ms after every 0.5 s, for 30 s.
- **Symptom**: the ToR sent no datagram for 4 to 11 s, and in 2 of 7 runs 53,000 to 69,000 of 250,000 packets were missing. Release 0.4.0 was silent for at most 0.57 s, and lost none in 3 runs.
- **Cause**: not found. The batches sent keepalives after each stall, and [the heartbeat thread](../heartbeat.md) has replaced those. It evidently sends nothing in most of these instants.
- **Failed attempts**, eight runs each: counting the switch as alive when the thread itself had missed its deadline (4 runs lost packets); that, and `poll` instead of `ppoll`, which sleeps again for the rest of its timeout after a stop (1 run). The silences stayed over 4 s with both.
- **Next**: let the first step of a batch after a stall send one heartbeat on each link itself, as the keepalives did.
