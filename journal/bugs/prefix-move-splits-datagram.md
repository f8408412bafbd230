# A prefix move split a fragmented datagram between two hosts

- **Found by:** an independent tester, a model, with 30 KB datagrams and two connected hosts that had the address.
- **Symptom:** About one datagram was lost in each `apply`, 39 in 40 moves, while every fragment counted as delivered.
- **Cause:** Each fragment's host was looked up alone: at its acceptance, at a move, and at a recovery.
- **Fix:** A later fragment goes where its first one does. `FragmentFlowTable` stores that host, and `Ingress::RedirectPacket` moves a queued datagram only whole. A rest that stays is pinned, so that no recall passes it. If the former host is known to be disconnected, the rest moves, and the recall brings the first fragments.
- **Wrong guess:** that the table's 30-bit tag could stay. A collision had cost a flow hash, and would now choose a wrong host. The tag has 64 bits, and covers the entry's value, so a torn entry matches nothing.
- **Test:** `FragmentMoveTest`.
- **Cost:** 8 KB more of stored state. If the former host is disconnected and the ToR does not know that yet, as after its own restart, the rest of one datagram stays there, and is given up and counted.
