# A stall during an incast left a backlog for minutes

- **Found by:** a model's independent test of overload.
- **Symptom:** A pause of 1 s raised the packets in custody from 1,212 to 12,011, and the delay from 1.8 to 14.6 s. Both had hardly fallen after 30 s.
- **Cause:** After any outage the hold buffer took the line rate for four times as long, and then shrank by 3% of what was delivered. Both rules assume that the destination has spare rate.
- **Fix:** An account is congested if its stream port was within 1/8 of being paused while its packets were being delivered. It holds packets only during the outage, and then shrinks by 25%, unless the port has delivered uncongested traffic in the last 250 ms.
- **Failed attempts:** Counting only an account that filled the buffer alone missed a full uplink with several destinations. Without that exception, a model's independent test saw a flow to a healthy rack get 212 of 300 packets/s for over 12 s after the congestion had ended. Not built: a cap by the earlier delivery rate is zero for a new flow. A faster decay for every paused port would sustain itself, and delay bystanders at high load.
- **Cost:** The sender's other congested flows lose a further quarter until the backlog is gone. A backlog still drains at 3% beside an uncongested flow, on a TAP port, or if the congestion begins during the outage. The backlog shrinks only by accepting less than is delivered, which delays a stream port's other flows as much, and makes a TAP port drop UDP.
- **Test:** `LastingStallTest.IncastBacklogReturnsToItsSizeAfterAStall`, `BacklogOfAnEndedCongestionDoesNotThrottleOtherRacks` and `BacklogForSeveralDestinationsBehindAFullUplinkReturnsToItsSize`; `KnownIssueTest.IncastBacklogReturnsToItsSizeBesideAnUncongestedFlow`.
