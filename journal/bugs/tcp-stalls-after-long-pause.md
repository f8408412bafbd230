# A TCP flow stalled after a ToR's long pause

- **Found by:** a model's test of kernel TCP across [a pause beyond `hold_timeout`](../admission.md#a-pause-beyond-hold_timeout).
- **Symptom:** After a pause of about 10 s, 1 of 15 flows with BBR stalled for as long again.
- **Cause:** The sender's timer, which `ss -ti` and a capture show. The receiver's last acknowledgments wait out the pause, and Linux takes each for a round trip of that length. They also end its backoff. If segments were lost and the window is full, the next packet is the tail loss probe, after two smoothed round trips. One such acknowledgment makes that a quarter of the pause, which is the usual stall. In the longest case, five of them after a pause of 13 s gave `rtt:6389` ms: the sender sent nothing for 12.96 s, and its next packet was answered in 10 ms. A flow without such an acknowledgment waits for its backed-off timeout.
- **Control:** One or eight BBR flows between two namespaces on Linux 7.3, at 10 to 50 Mbit/s, with pauses of 7 to 14.5 s. The relay is a process that copies frames between two TAP devices, behind a `tbf` queue of 300 KB at 10 Mbit/s.

  | Paused | Flows | Usual stall, s | Longest, s |
  |---|---|---|---|
  | The receiver's ToR | 153 | 0.6 to 4 | 13.0 |
  | The relay, which then discards the data that waited | 72 | 2 to 7 | 11.8 |
  | The relay, which discards nothing | 27 | Under 1.5 | 31.4, with `rtt:9009` and `rto:29864` |

  Six more runs of the relay are left out, since it passed no frame after the pause; that did not recur once the script ran under `setsid`.
- **Fix:** None in Suvi, which gives packets up after `hold_timeout` as documented. docs/hosts.md describes the stall.
- **Failed attempts:** [Dropping those acknowledgments](pause-drops-tcp-acknowledgments.md) loses accepted packets.
- **Cost:** None, since nothing changed.
- **Test:** None, since the behavior is the host's.
