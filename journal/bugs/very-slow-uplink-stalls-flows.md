# Open: a very slow uplink beside a full one stalls flows

- **Found by:** a model's independent test, with `fault set-rate`.
- **Symptom:** One of a rack's two 10 Mbit/s uplinks ran at 20 to 60 kbit/s, with a P of 10 ms. While 80 flows offered 144% of the other's rate, they had gaps of up to 140 P, against 42 P with the link cut. At 58% there was no gap over 40 P. Nothing was lost.
- **Cause:** The link is live and not full, so the `suvi` policy gives it its share. A full packet takes 20 to 60 P there, and its flow waits for it.
- **Failed attempts:** Both simulated.

| Attempt | Result |
|---|---|
| A fixed `reorder_window` of 1.5 P, for an earlier retransmission | The same gaps |
| Avoid a hop on which a full packet takes over 8 P | The gaps fell from up to 85 P to those of a cut, about 14 P. But `balance` failed from 0.6% of the other link's rate on, since that promise demands the use of any path under 50% |

- **What a fix needs:** An exception to `balance` for such links, or a second copy on a fast path for each packet that takes one. Neither was built.
- **Test:** `KnownIssueTest.VerySlowUplinkBesideAFullOneStallsFlowsNoLongerThanACut`.
