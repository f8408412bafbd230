# A datagram size stayed in use long after it had stopped passing

- **Found by:** a model's independent test, `size_limits` on `medium`, and the simulated campaign, `slow-checks` seed 5002012710.
- **Symptom:** A link with a long round trip lost every large datagram for many round trips after its limit fell.
- **Cause:** A search never tested the size in use, so a second fall stayed hidden for up to a dozen round trips. And a size that had never passed stayed in use until six probes of it were lost. On a switch that runs once in 100 P, that cost each link a second retransmission.
- **Fix:** Each failed step of a search is followed by a probe of the size in use. While a size that has never passed is probed, traffic uses the largest that has.
- **Failed attempts:** Letting no stale reply permit a query. A test with a queue of 100 P passed without that too, so it was dropped.
- **Cost:** One more probe for each failed step.
- **Test:** `SizeDiscoveryTest.LimitThatFallsDuringASearchBehindALongQueueIsFoundInTwoRoundTrips` and `LostSizeThatNeverPassedIsNotUsedWhileItIsProbed`.

## Open: `size_limits` on `medium` still fails

The scenario waits 60 s for the whole backlog of one flow. On three cores of a busy machine:

| Run | Result |
|---|---|
| No size limit | Passes. Datagrams of up to 64 KB carry 17,000 packets a second through the relay |
| 1 Mbit/s links | Passes, before and after the fix |
| 5 Mbit/s links, with other work on the same cores | Fails, before and after the fix. Round trips reach 30 s and more |
| As it is, before the fix | Fails |
| As it is, after the fix | Fails. Most links find the size of 600 bytes within 35 s, but only 130 of the flow's 2,695 packets arrive |

At 600 bytes a full packet takes three datagrams, and crosses the relay twice. The relay does not even keep up with the 20,000 datagrams a second that the switches then send, of which 10,000 are routine probes.
Its queues grow to 30 s, and deliveries between racks fall to about 20 a second. Nothing is given up. The windows do not see a queue in the underlay, and the probes do not slow down without `max_probe_period`.

`KnownIssueTest.SaturatedUnderlayCarriesDataBesideTheProbes` shows the stall in virtual time: no packet arrives in a second. One attempt was to let the period fall back, with a `max_probe_period` of 20 P.
These are simulated packets a second from other pods to one rack, of 3,570 offered, with an MTU of 576 and probes that need 4,000 datagrams a second:

| A machine's datagrams a second | 3,000 | 5,000 | 12,000 | 20,000 |
|---|---|---|---|---|
| No fallback | 6 | 40 | 1,100 | 2,600 |
| With it | 420 | 430 | 530 | 830 |

It helps only where the probes alone fill the underlay, and delays failover, so it is no default. [A send rate](../underlay-rate.md) has since ended the stall wherever the probes alone fit.
