# A ToR that ran only for instants was taken for dead

- **Found by**: a rerun of the script of an earlier bug. SIGSTOP and SIGCONT give one loaded ToR 0.5 ms after every 0.5 s, for 30 s.
- **Symptom**: up to 236,000 of 250,000 packets were given up. Release 0.4.0, whose batches sent keepalives, lost none.
- **Causes**, from a trace of each run of [the heartbeat thread](../heartbeat.md):
  1. The thread read its socket until it was empty, and only then sent. Eight neighbors streamed 1,600 heartbeats during each stop, more than it read in an instant. One read lasted 26 s.
  2. It waited with `ppoll`, whose timeout does not elapse during a stop. A wait of 10 ms took 50 instants of 0.2 ms.
- **Fix**: a read ends after one probe period, and the deadline is an absolute timer.

| Runs that lost packets, of 8 | 0.5 ms after every 0.5 s | 0.2 ms after every 1.5 s |
|---|---|---|
| Before | 4 | |
| Absolute timer alone | 8 | |
| Bounded read, `ppoll`, and no hang verdict after a stop | 0 | 4 |
| Bounded read and absolute timer (chosen) | 0 | 0 |
| Release 0.4.0 | | 0 |

- **Wrong guesses**:
  - That the hang detector took a stop for a sleep. Forgetting sleeps after a missed deadline changed nothing, so it is not in the code.
  - That sending before reading would do. The run that never left its read sent only once: 7 of 8 still lost packets.
  - That the ToR was silent for 4 to 11 s. That figure came from `tx_datagrams`, to which only a batch adds the heartbeats, so it showed neither the bug nor a fix.
  - The script reproduced the loss on a busy machine only once its own signals had real-time priority.
- **Cost that remains**: such a ToR spends most of its instants reading heartbeats, so one batch can take 28 s.
- **Test**: `ReadingHeartbeatsEndsAtTheDeadlineAlthoughMoreKeepArriving`. The timer has none, since it shows only with real timing.
