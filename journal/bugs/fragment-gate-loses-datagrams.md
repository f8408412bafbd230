# The fragment gate lost datagrams, and stopped classes

- **Found by:** independent testers, models, with kernel receivers and no fault.
- **Symptoms and causes:**

| Symptom | Cause |
|---|---|
| Under congestion, 2 of 4 bulk datagrams were lost, uncounted | The gate forgot an open datagram after `hold_timeout`, although the ingress had its rest |
| A datagram around another flow's change of class was lost after 1 s | Its rest waited in `ClassOrder` for packets that the gate held for it |
| A host that interleaved 25 or more datagrams lost some | The gate added 40 fragments to the host's own distance |
| Some incomplete bulk datagrams stopped the control class without a bound | One was always 40 to 63 fragments old, and each fragment reset the timer |
| A lone fragment stopped another class while the receiver read slowly | The timer did not run while the host was blocked |

  0.5.0 also listed three: a lone fragment delayed other classes by 100 to 250 periods; the egress's reserve was finite; and two owners on one port needed hold buffer space without a bound.
- **Fix:** The gate is deleted. [A port's IPv4 fragments keep their order.](../fragments-across-classes.md)
- **Tests:** `FragmentOrderTest`, `TwoConnectionsTest`, `TapInputQueueTest.Ipv4FragmentsForOneHostKeepTheirOrderAndTheirClassesPauses` and `IncompleteDatagramDelaysNoFragmentOfAnotherClass`. The campaign's hosts now require that order in every seed.
- **Cost:** Fragments of several classes between two hosts share one rate.
