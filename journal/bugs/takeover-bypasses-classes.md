# A wipe of one rack put other racks' control packets behind a whole bulk queue

- **Found by:** an independent tester, a model.
- **Symptom:** Two racks sent bulk traffic to one host, and a third sent control packets. After a wipe of one bulk sender, those waited 30 probe periods instead of 0.3.
- **Cause:** A new owner may send a flow in another class than the old one did. To keep its order, a takeover moved all the port's queued packets, of every rack, into one FIFO ahead of the scheduler.
- **Fix:** Until the old owner's packets have left, only that rack's packets share a queue, that of the default class, or of training while that has packets. It is FIFO for each flow, and fair among senders and flows.
- **Options:** Putting only that rack's packets first halves the wait in this case. Making the new owner wait for the old packets in their own class would delay its control packets fifty times as long beside a full default class, where bulk gets 2%. Both figures are computed.
- **Failed attempt:** The queue was first always the default one. An independent tester, a model, filled the host's link with training traffic, which left it 3%. The wiped rack's control packets then waited 1.3 s instead of 0.3 s, and its training flow nearly stopped for 3 to 6 s.
- **Cost:** For that time, all the wiped rack's packets for the host have that queue's priority, and its bulk packets compete with that class's flows.
- **Test:** `TakeoverQueueTest`; `ClassTest.TakeoverInOneClassEndsThePreviousOwnersOthers` checks the order.
