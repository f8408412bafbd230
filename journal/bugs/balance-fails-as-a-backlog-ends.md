# `balance` fails in the window in which a backlog ends (open)

- **Found by:** the balance sweep.
- **Symptom:** A link is full for a whole window, beside a path that averages under 50% because its own backlog ended early in that window (simulated).
- **Cause:** Both paths were full whenever a packet had the choice. In sweep seed 7100281 a flow fills two uplinks until 30 P into the window. Other flows then keep one full and the other at 25%, which averages 47%.
- **Fix:** None. [Which backlog ends first is not known](../balance-failures.md#what-remains-needs-foresight) when the packet is sent, and the rules that leave a full hop early delayed the last flow. Holding the packet, or keeping both links under 90%, would pass; both delay other traffic, which outranks balance.
- **Test:** `KnownIssueTest.BalanceHoldsInTheWindowInWhichABacklogEnds`.
