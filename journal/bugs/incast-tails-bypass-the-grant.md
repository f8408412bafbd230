# The ends of an incast's flows all passed the grant at once

- **Found by:** `HostPortFairnessTest.ShortFlowsPassAnIncastWhoseSendersGetEqualShares`, whose last flow took 14 to 23 ms, by the seed, and the others 3 ms (simulated).
- **Cause:** A sender with at most 24 packets in custody counted as a short flow, and could exceed the channel's grant. Senders with equal shares reach their last 24 packets together, so the port's packets rose from 460 to 1,200, behind 9 ms of link queues.
- **Fix:** An account that has exceeded that size counts as long until it is empty. The last flow takes 3.0 to 3.4 ms.
- **Failed attempt:** Dividing the unused grant among the busy channels changed nothing, since none was unused.
