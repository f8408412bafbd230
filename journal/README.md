# Journal

One file for each design decision: the problem, the options with their numbers, the failures, the choice.
Figures here are from the code of that moment; `docs/` has the current ones. [bugs/](bugs/) has one file for each bug.

| File | Decision |
|---|---|
| [bug-outcomes.md](bug-outcomes.md) | The outcome of each known bug: fixed, open, impossible, or no bug |
| [baseline.md](baseline.md) | The first working version, commit 2484a3b, which later ones are measured against |
| [main-job-speed.md](main-job-speed.md) | The main job against 0.4.0 and 0.5.0, and what stands in the way |
| [three-versions.md](three-versions.md) | That version, 0.4.0 and 0.5.0 on the main job, run alternately |
| [release-0.1.0-figures.md](release-0.1.0-figures.md) | What was measured on release 0.1.0: one machine, 96 and 832 machines, the tools |
| [earlier-figures.md](earlier-figures.md) | What was measured on releases 0.2.0 to 0.4.0 |
| [manual.md](manual.md) | Halving the manual, and the limits that left it |
| [edge-ordering.md](edge-ordering.md) | Order, retransmission and giving up at the edge |
| [recovery.md](recovery.md) | One loss timer and one give-up timer, on measured time |
| [host-fairness.md](host-fairness.md) | Fair host ports and hold buffers |
| [flowlet-assignment.md](flowlet-assignment.md) | Shares, herding, elephant threshold, flowlet size, damping |
| [share-controller.md](share-controller.md) | Shares that reach zero |
| [elephant-detection.md](elephant-detection.md) | A learned elephant threshold |
| [window-control.md](window-control.md) | A delay law instead of DCTCP |
| [round-trip-balancing.md](round-trip-balancing.md) | Round trips as a balancing signal, a flatter window law, reservations |
| [path-control.md](path-control.md) | Timers, queue targets and fresh loads by each path's round trip; gray machines |
| [pod-turns.md](pod-turns.md) | Turns for each pod, queues in time, and when a flow is cut |
| [failure-detection.md](failure-detection.md) | Probes, overdue neighbors, false suspicions, a lease for sending (since replaced) |
| [suspicion.md](suspicion.md) | One link monitor, and routes ranked by trust (since replaced) |
| [loop-free-routing.md](loop-free-routing.md) | A DAG for loads, a flooded map for detours, and the last resort |
| [fabric-start.md](fabric-start.md) | Why most cores were idle while 3,328 switches started |
| [map-at-scale.md](map-at-scale.md) | A shared graph, subscriptions, repaired paths, a barrier at the start, and no first answer |
| [growth-with-racks.md](growth-with-racks.md) | The start, the idle cost and failures from 512 to 4,096 racks |
| [outage-filter.md](outage-filter.md) | Why a dead switch floods about two entries, and when the rest follows |
| [rack-runs.md](rack-runs.md) | Routes computed for runs of racks, and smaller vectors and tables |
| [wide-switches.md](wide-switches.md) | 254 links for each switch |
| [lossy-links.md](lossy-links.md) | Repeating probes and acknowledgments on a lossy link |
| [probe-budget.md](probe-budget.md) | Fresh loads within 2% of a link |
| [delay-cost.md](delay-cost.md) | A lasting delay as a cost |
| [balance-after-faults.md](balance-after-faults.md) | Expiring queues, flowlet epochs, excluded hops, overflow onto lossy links |
| [balance-failures.md](balance-failures.md) | Backlogs that end, slow hops behind shared queues, and what no switch can foresee |
| [switch-process.md](switch-process.md) | The event loop and sockets |
| [system-assumptions.md](system-assumptions.md) | What the code assumes of Linux, QEMU and systemd |
| [switch-cost.md](switch-cost.md) | What limits one switch on one core |
| [instruction-count.md](instruction-count.md) | A check in CI that the packet path has not grown |
| [check-time.md](check-time.md) | Parallel mutants, the three that survived, and a shorter CI |
| [cache-misses.md](cache-misses.md) | Memory layout and prefetching for a packed machine |
| [process-layout.md](process-layout.md) | Huge pages, static linking and the cost of a wake-up |
| [core-cost.md](core-cost.md) | Prefetches, commits and pages of a packed ToR, each measured alone |
| [overload.md](overload.md) | Backpressure when CPU time runs out |
| [exact-wires.md](exact-wires.md) | Serialization that overlaps with batching |
| [adaptive-batching.md](adaptive-batching.md) | When a batch runs, and wake-ups in tier order |
| [send-groups.md](send-groups.md) | Planes that take turns to send, and where the tail of a step comes from |
| [auto-intervals.md](auto-intervals.md) | `batch_interval` and `probe_period` |
| [cpu-pinning.md](cpu-pinning.md), [scheduler-weights.md](scheduler-weights.md) | Packing 832 switches on 32 cores |
| [placement.md](placement.md) | Which machine runs which switch |
| [several-machines.md](several-machines.md) | Running across machines |
| [large-on-many-machines.md](large-on-many-machines.md) | `large` on 64 machines, and `reference` on 24 and 48 |
| [link-sessions.md](link-sessions.md) | Sealing, the handshake, and the datagram size between machines |
| [process-identity.md](process-identity.md) | Finding switch processes and their files |
| [host-queues.md](host-queues.md) | Fair queues and ECN for Linux hosts, and where an MPI ring step's time goes |
| [tap-timing.md](tap-timing.md) | Link time, lookahead and acknowledgments on TAP ports: MPI, TCP and Redis |
| [host-reconciliation.md](host-reconciliation.md) | Routes, exited containers, and forwarded traffic in the shaper |
| [loss-exceptions.md](loss-exceptions.md) | Which losses at host ports are removed, counted, or neither, and why |
| [segmentation-offload.md](segmentation-offload.md) | Where large TCP segments are cut and joined |
| [neighbor-resolution.md](neighbor-resolution.md) | Learning a host's MAC address |
| [traffic-hosts.md](traffic-hosts.md) | Traffic hosts |
| [tools-at-scale.md](tools-at-scale.md) | `workload`, `run`, `report` and `simulate` with 32 million flows, and the swing of `large` |
| [run-evaluation.md](run-evaluation.md) | Time and memory of `suvi run` for 4 million flows |
| [checker.md](checker.md) | Judging the promises from outside |
| [loss-verdicts.md](loss-verdicts.md) | A loss fails unless its fault is on record; the exemptions that remain |
| [observed-verdicts.md](observed-verdicts.md) | Verdicts that rest only on what was observed, and each changed excuse |
| [test-review.md](test-review.md) | Whether each changed verdict and fault test is as strict |
| [loosened-checks.md](loosened-checks.md) | For each loosened check and each added limit, whether the check or the system was wrong |
| [independent-check.md](independent-check.md) | What a black-box client found on real processes |
| [expiry-permits-a-drop.md](expiry-permits-a-drop.md) | When packets are given up: gone, silent, and space that others need |
| [space-behind-a-paused-port.md](space-behind-a-paused-port.md) | Whether a full port has another flow, and the choice where nothing shows it |
| [simulator.md](simulator.md), [campaign.md](campaign.md) | The simulator, and the bugs that it found |
| [slow-machines.md](slow-machines.md) | Simulating starved processes and heavy-tailed delays |
| [input-files.md](input-files.md) | Reading files as people save them |
| [report-page.md](report-page.md) | Explaining a slow run from its result files |
| [reconfiguration.md](reconfiguration.md) | Changing the topology of a running fabric |
| [transactions.md](transactions.md) | Leased drains, rollback, and what a killed command leaves |
| [start-locks.md](start-locks.md) | A lock for each process's start, the identity of its program, and slow or hung |
| [devices-without-arp.md](devices-without-arp.md) | Why a namespace's device resolves no neighbor |
| [supervision.md](supervision.md) | Respawning switches in their fabric's context, and surviving a broken upgrade |
| [admission.md](admission.md) | Keeping an outage from pausing its senders' other traffic |
| [reorder-window.md](reorder-window.md) | Why a transit fault cost 57 periods, and what may widen the window |
| [handover.md](handover.md) | Restarting a ToR without its hosts noticing |
| [custody-commits.md](custody-commits.md) | A ToR's packets and channels that survive a kill |
| [custody-file.md](custody-file.md) | Host ports that survive a kill |
| [formats.md](formats.md) | One layout of the wire, custody and state formats |
| [port-holders.md](port-holders.md) | Host ports that outlive their ToR |
| [pausable-ports.md](pausable-ports.md) | Backpressure, steering, exact I/O and loss counts on TAP ports |
| [tap-queue-choice.md](tap-queue-choice.md) | Which packets of a TAP host are paused |
| [single-queue-lanes.md](single-queue-lanes.md) | Pausing one destination of a TAP device that has one queue |
| [tap-credits.md](tap-credits.md) | Pausing a TAP host before Linux 7.2 |
| [heartbeat.md](heartbeat.md) | Liveness that does not depend on load, and one stream in place of four kinds of keepalive |
| [control-budget.md](control-budget.md) | Heartbeats, probes and scheduler weights that follow the CPU time and the underlay that exist |
| [underlay-rate.md](underlay-rate.md) | A send rate for links between machines |
| [topology-generations.md](topology-generations.md) | Numbering topology files without a controller |
| [recorded-drains.md](recorded-drains.md) | Why no two machines take a rack's last path |
| [prefix-moves.md](prefix-moves.md) | Source permits, and recalling packets from a disconnected host |
| [action-log.md](action-log.md) | The action log as the source of faults, drains and topology changes |
| [custody-status.md](custody-status.md) | Traffic hosts read custody from the ToR |
| [simulation-models.md](simulation-models.md) | The network model and the machine model |
| [simulated-cpu-time.md](simulated-cpu-time.md) | Virtual cores, batch costs and the overload check |
| [wait-samples.md](wait-samples.md) | Recording where packets wait, and when the page names a fault |
| [overload-service-limits.md](overload-service-limits.md) | Windows, requests and admission that follow what the fabric serves |
| [time-breakdown.md](time-breakdown.md), [saturated-swing.md](saturated-swing.md) | Where the main job's time goes, beside its limit; why it is later than in 0.4.0 |
| [overload-stragglers.md](overload-stragglers.md) | A step's last flows under a shortage of CPU time |
| [physical-limits.md](physical-limits.md) | Known issues that no design removes |
| [link-scheduler.md](link-scheduler.md) | One scheduler for each link |
| [backlog-duration.md](backlog-duration.md) | How long a backlog stays one class lower |
| [classes-at-the-edge.md](classes-at-the-edge.md) | Classes in admission, in the channels and at the host port |
| [fragments-across-classes.md](fragments-across-classes.md) | Keeping datagrams reassemblable: one order of fragments instead of a gate |
| [fragment-gate.md](fragment-gate.md) | The gate at the egress that 0.5.0 had, and its rules |
| [class-changes.md](class-changes.md) | The cost of a flow that changes its class |
| [packet-runs.md](packet-runs.md) | Runs of a stream host's packets |
| [run-parts.md](run-parts.md) | Sending a run in parts |
| [port-classes.md](port-classes.md) | Classes on TAP and stream ports |
| [class-results.md](class-results.md) | Classes in results, and recording other programs |
| [training-workloads.md](training-workloads.md) | Training jobs, and classes in the traffic hosts |
| [transit-path.md](transit-path.md) | The receive arena and the forwarding table |
| [hop-work.md](hop-work.md) | The work of each hop: link queues, the choice of hop and wire time |
| [wake-up-cost.md](wake-up-cost.md) | Shared branch predictors, and the fixed cost of a batch, a datagram and a probe |
| [kernel-time.md](kernel-time.md) | What sockets, wake-ups and overload cost on 32 cores |
| [overload-feedback.md](overload-feedback.md) | The long cycle, and other work that lateness adds |
| [edge-work.md](edge-work.md) | What each part of a ToR costs, and one write in each interval to a host that batches |
| [edge-pipeline.md](edge-pipeline.md) | The ToR's packet path: pipelines, and fewer cache lines |
| [host-port-cost.md](host-port-cost.md) | What the stream ports and the traffic hosts cost |
| [tcp-runs.md](tcp-runs.md) | Large TCP segments as runs |
| [sealing.md](sealing.md) | AES-GCM with a nonce that survives a snapshot |
| [quiescence.md](quiescence.md) | Moving a ToR without losing the packets that wait for its hosts |
| [switch-moves.md](switch-moves.md) | Moving a switch, and fencing its old instance |
| [live-reconfiguration.md](live-reconfiguration.md) | Changing a running process |
| [whole-fabric-queries.md](whole-fabric-queries.md) | Queries through the fabric |
| [graph.md](graph.md) | Drawing a fabric |
| [rails.md](rails.md) | Several ports in one namespace |
| [cni-plugin.md](cni-plugin.md) | The CNI plugin |
| [dhcp.md](dhcp.md) | DHCP |
| [ipv6-hosts.md](ipv6-hosts.md) | IPv6 hosts: a /64 for each port, and one address type for both families |
