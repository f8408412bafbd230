# `balance` compared a hot link with a longer path

- **Found by:** a model's independent test of recent fixes.
- **Symptom:** on two machines, the only shortest link was cut and healed, and one machine's `suvi run` then stalled for 1.2 s. `balance` failed, although the only other path had two more links.
- **Cause:** probably, the far end's report of losses was not refuted during the stall, so the link was no usable path. `HasColdPath` then compares with the shortest remaining path, not with the traffic's own.
- **Fix:** The traffic's own path may have any wire that carried data. If that makes it shorter than the cold path, the window is no violation. If the hot wire is
  also on a path as long as the cold one, the evidence cannot decide, and the run does not pass.
- **Cost:** Two searches for each violation beside an unusable link.
- **Test:** `LongerPathTest`.
