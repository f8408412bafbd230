# Suspected losses in the transport

- **Found by:** a model's review of the code. Those without a fix were examined only by reading.

| Suspicion | Finding |
|---|---|
| Time on a suspect route counts toward giving up | It does, but packets are given up only while the route is also cut off. That takes the removal of a link on every path, after its own silence of `hold_timeout`. Any report restarts the wait. Counting only from the cut would double each outage's wait |
| A stall uses up the wait for a returned rack | [Fixed](stall-drops-packets-for-returned-host.md) |
| A successor fails for lack of space after the commit | `Custody::CheckHandover` allocates the delivery log's chunks before it. It checks no packet's checksum, but only a write to a running ToR's files can break one |
| A full disk is taken for damage | [Fixed](full-disk-taken-for-damage.md) |
| A second kill during a recovery drops the backlog | [Fixed](killed-recovery-counts-as-downtime.md) |
| Packets are lost after rapid reconnections | Two causes are fixed: [gaps between reports](crash-looping-host-blocks-senders.md) and [reads during the ARP wait](reading-host-counted-as-absent.md). A host whose connections are all shorter than the interval of its senders' requests takes nothing, and loses what has waited for `hold_timeout` |
| Brief absences add up while no packet passes | [Fixed](congested-path-counts-as-absence.md). An idle channel was never affected: its next packet resets the timer |
| A counter wraps in a long-lived channel | No fault. Sequences, commit counts and connection ids have 64 bits in memory, in the custody file and in a handover, and 63 on the wire. Incarnations, flowlet ids and a report's 32-bit counts are compared only for equality. No test passed 2^32 end to end; `CounterWrapTest` now crosses 2^31, 2^32, 2^35 and 2^56 with losses, handovers and kills. On real processes, a build whose sequences began just below 2^32 delivered all 45,925 accepted packets in order through 11 kills and 11 restarts. `WrapTest` covers timestamps |

The campaign's excuse for that last rule stays. Without it, one of 48,000 seeds fails (`short-hold` 114748), in which the host's only connection in a `hold_timeout` of 15 P lasts 5 P and its ToR never sees it.
