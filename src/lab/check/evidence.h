// What the verdicts of one run rest on. Each machine collects its own part, and the parts merge.
// Times count from the start of the run. docs/results.md describes the stored form.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "emulation/fault.h"
#include "lab/check/class_evidence.h"
#include "lab/check/wait_span.h"
#include "lab/workload/host_records.h"
#include "management/topology/topology.h"

namespace suvi {

// Twice the index into Topology::links, plus the end that sends.
using WireIndex = uint32_t;

// The width of a bin of the balance check, and the least resolution of LinkLoad.
inline constexpr int kBinPeriods = 10;
// The limits of the promises, in probe periods and as shares of a link's rate.
inline constexpr int kFailoverPeriods = 10;
inline constexpr int kLatePeriods = 5;
inline constexpr int kStarvationPeriods = 32;
inline constexpr int kSettlingPeriods = 50;
inline constexpr int kWindowPeriods = 100;
inline constexpr int kWindowBinCount = kWindowPeriods / kBinPeriods;
inline constexpr double kHotUtilization = 0.9;
inline constexpr double kColdUtilization = 0.5;
// A link that loses more of its datagrams is no alternative for `balance`.
inline constexpr double kMaxUsableLossFraction = 0.25;

// The clocks of two machines may differ by this much.
inline constexpr Duration kClockSkewBound = std::chrono::milliseconds(250);

struct Interval {
  Duration begin{};
  Duration end{};
};

// The end of an interval that outlasts the run; far enough from the maximum to add to.
inline constexpr Duration kOpenEnd = Duration::max() / 2;

struct WireInterval {
  WireIndex wire = 0;
  Duration begin{};
  Duration end{};
};

// The far end of `wire` reported this much loss.
struct LossyInterval {
  WireIndex wire = 0;
  Duration begin{};
  Duration end{};
  uint64_t sent_datagrams = 0;
  uint64_t lost_datagrams = 0;
};

// The datagrams that one machine received from the others.
struct ArrivalLog {
  // Of the polls, in order.
  std::vector<Duration> times;
  std::vector<WireIndex> wires;
  // Indexed like `wires`, and then like `times`: those since the previous poll.
  std::vector<std::vector<uint32_t>> datagram_counts;
};

// A number of violations, and descriptions of the first kMaxExampleCount.
struct Violations {
  static constexpr size_t kMaxExampleCount = 10'000;

  // Calls `describe` only if another example fits.
  template <typename Describe>
  void Add(Describe describe) {
    if (++count <= kMaxExampleCount) examples.push_back(describe());
  }
  void Merge(const Violations& other);

  uint64_t count = 0;
  std::vector<std::string> examples;
};

struct FaultRecord {
  // With its scheduled time.
  Fault fault;
  // It took effect between these instants.
  Duration begin{};
  Duration end{};
  bool preceded_run = false;
  // See InferMachineFaults.
  bool is_inferred = false;
  // A restart that kept the ToR's hosts and packets, and so exempts no loss.
  bool is_handover = false;
  // A start whose ToR must recover its packets. False for a wipe, and in results before 0.3.0.
  bool has_kept_state = false;
  // `begin` and `end` are never negative. These are how long before time zero its switch or link
  // fell silent, and the fault had taken effect.
  Duration prior_silence{};
  Duration lead_time{};
};

// A switch did not serve its wires for over kLatePeriods, and the fault log does not say why.
struct UnplannedPause {
  SwitchId switch_id = 0;
  Duration begin{};
  Duration end{};
  // The switch kept sending heartbeats, so for `failover` it was only late.
  bool has_heartbeats = false;
};

// From `begin` to `end`, the probes on `wire` had long round trips, or its repaired link had shown
// no round trip yet.
struct LinkDelay {
  WireIndex wire = 0;
  Duration begin{};
  Duration end{};
  // The longest.
  Duration round_trip{};
  // Heartbeats had round trips under kLatePeriods, so the link delays news but is still a path.
  bool has_heartbeats = false;
};

// Nothing came back on `wire`, from a switch on another machine, for over kFailoverPeriods.
struct RemoteSilence {
  WireIndex wire = 0;
  Duration begin{};
  // kNoTime if it outlasted the run.
  Duration end{};
  // The same process answered afterwards.
  bool has_kept_session = false;
};

// What the underlay did to the wires from one machine to the one at `address`.
struct UnderlayPeer {
  MachineAddress address = 0;
  // The mean time that it added to a round trip.
  Duration round_trip{};
  double loss_fraction = 0;
  // The share of the wires' time that was in a RemoteSilence.
  double silent_share = 0;
};

// Over the machine's FabricEvidence::active_duration, except for the histograms.
struct MachineEvidence {
  MachineAddress address = 0;
  // The shares of the time in which its switches were late or throttled.
  double mean_late_share = 0;
  double max_late_share = 0;
  DurationHistogram switch_lateness;
  DurationHistogram host_lateness;
  std::vector<UnderlayPeer> peers;
  // The sum of its worst host thread's late wake-up delays, as a share.
  double host_late_share = 0;
  // When the process of its traffic hosts, or one of their threads, did not run. They can overlap.
  std::vector<Interval> host_stalls;
};

struct DrainChange {
  Duration time{};
  WireIndex wire = 0;
  bool is_drained = false;
  // Without this, only the sender is drained, and its own rack still uses the wire.
  bool is_link_drained = false;
};

// A wire that led to a dead hop, or to one that could not reach `rack`, while its sender could.
struct FailoverRecord {
  WireIndex wire = 0;
  // The rack with the latest send.
  RackId rack = 0;
  bool is_hop_dead = false;
  Duration since{};
  Duration until{};
  Duration last_send{};
  // The hop fell silent, and the fault log does not say why. Its sender may have had no other path.
  bool is_unplanned = false;
  // The live hop lost its paths to unplanned pauses, or to the silence of other machines' switches.
  bool is_behind_pause = false;
  // Only if is_unplanned: the hop sent heartbeats, but had run no batch for kStarvationPeriods at
  // `since`.
  bool is_hop_starved = false;
  // See DeriveRemoteFailovers. Not stored.
  bool is_derived = false;
};

// A wire to another machine carried data for `rack` at `begin`, at `end`, and in between at least
// once in every GetMaxSendGap.
struct RemoteSends {
  WireIndex wire = 0;
  RackId rack = 0;
  Duration begin{};
  Duration end{};
};

inline Duration GetMaxSendGap(Duration probe_period) {
  // The sends are polled once in each bin.
  return std::max(2 * kBinPeriods * probe_period, kClockSkewBound);
}

struct SampledTraffic {
  bool operator==(const SampledTraffic&) const = default;

  RackId source = 0;
  RackId destination = 0;
  // A switch in fallback placed its flow, on this wire or upstream.
  bool is_hashed = false;
};

// A wire that averaged over 90% in the balance window that starts at bin `first_bin`.
struct HotWindow {
  WireIndex wire = 0;
  uint32_t first_bin = 0;
  // The share of the window's samples with `is_hashed`.
  double fallback_share = 0;
  std::vector<SampledTraffic> traffic;
};

struct LinkLoad {
  // Returns the bytes that `wire` sent in whole bins, given in probe periods.
  [[nodiscard]] uint64_t SumBytes(WireIndex wire, size_t first_period, size_t period_count) const;
  // Sums the bins into bins of kBinPeriods.
  void Coarsen();

  // In probe periods; divides kBinPeriods.
  uint32_t bin_periods = kBinPeriods;
  // Bytes sent, by WireIndex and then by bin. Empty for the wires of other machines.
  std::vector<std::vector<uint32_t>> bytes;
};

// What the switches' counters gained during the run.
struct SwitchTotals {
  void Merge(const SwitchTotals& other);
  // Leaves the maxima as they are.
  void Subtract(const SwitchTotals& earlier);

  uint64_t accepted = 0;
  uint64_t accepted_bytes = 0;
  uint64_t confirmed = 0;
  uint64_t delivered = 0;
  // The three counts of custody leave out the ports that the run does not use.
  uint64_t initial_in_custody = 0;
  // At running ToRs. What a dead ToR held counts as unconfirmed; see LossRecord::held_count.
  uint64_t final_in_custody = 0;
  uint64_t paused_in_custody = 0;
  ReasonCounters<LossReason> dropped;
  ReasonCounters<LossReason> unconfirmed;
  ReasonCounters<RefusalReason> refused;
  ReasonCounters<DiscardReason> discarded;
  ReasonCounters<FallbackReason> hashed_packets;
  uint64_t retransmitted = 0;
  uint64_t retransmitted_bytes = 0;
  uint64_t ingress_flowlets = 0;
  uint64_t split_flowlets = 0;
  uint64_t flowlet_packets = 0;
  uint64_t flowlet_bytes = 0;
  uint64_t split_flowlet_bytes = 0;
  uint64_t first_hop_choices = 0;
  uint64_t resequenced = 0;
  uint64_t probe_bytes = 0;
  uint64_t link_down_count = 0;
  uint64_t suspicion_count = 0;
  uint64_t session_reset_count = 0;
  DurationHistogram resequencing_wait;
  DurationHistogram lateness;
  // The sum of the wake-up delays above GetLatenessThreshold, without planned pauses.
  uint64_t late_time_ns = 0;

  // Maxima over the switches or the wires.
  uint64_t peak_flowlet_entries = 0;
  double max_probe_share = 0;  // Of a wire's configured rate.
  double max_late_share = 0;   // Of FabricEvidence::active_duration.
};

// A counter began to rise within `time`, and gained `packet_count` until its next dated rise.
struct CountRise {
  Interval time;
  uint64_t packet_count = 0;
};

// Packets that one ingress ToR gave up for one reason.
struct LossRecord {
  RackId rack = 0;
  LossReason reason = LossReason::kNoSuchHost;
  uint64_t packet_count = 0;
  // The part that the ToR had not given up, but still held when it was dead at the end.
  uint64_t held_count = 0;
  // The counter rose within each of these; see CounterMonitor::PollLosses. Empty if it is unknown.
  std::vector<Interval> count_times;
  // The part that the ports of other programs cannot have lost, dated on its own.
  std::vector<CountRise> run_rises;
};

// As LossRecord::count_times, for the frames that a ToR refused as input_lost.
struct InputLoss {
  RackId rack = 0;
  std::vector<Interval> count_times;
  uint64_t frame_count = 0;
};

// What the counters gained on those host ports of `rack` that the run does not use; see
// HostPortCounters.
struct OtherTraffic {
  bool operator==(const OtherTraffic&) const = default;

  RackId rack = 0;
  uint64_t port_refused_frames = 0;
  uint64_t refused = 0;
  uint64_t accepted = 0;
  uint64_t confirmed = 0;
  uint64_t given_up = 0;
  uint64_t delivered = 0;
  // The ToR's refusals for the two reasons of TAP ports, which no run uses.
  uint64_t tap_overflow = 0;
  uint64_t tap_kernel_drop = 0;
  // Of the Ethernet frames that the ports read from their hosts, and wrote to them.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  // No gain, but what the ToR held from those ports at the start.
  uint64_t initial_in_custody = 0;
};

// What a switch could send to from `time` on. These follow a change of the topology, so they name
// switches by label.
struct SwitchSnapshot {
  // The change from the switch's previous snapshot happened within this interval.
  Interval time;
  SwitchLabel label = 0;
  // On links that are not cut, drained or set to lose everything. Empty unless the switch runs.
  std::vector<SwitchLabel> neighbors;
  bool is_drained = false;
  // The two differ while `suvi apply` changes the setting.
  Duration min_hold_timeout{};
  Duration max_hold_timeout{};
};

// From `time` on, `suvi apply` may have added a link, or made a link or a host port faster.
struct CapacityIncrease {
  Duration time = kOpenEnd;
  // The highest rate that it raised a host port to.
  Rate max_raised_host_rate;
};

// From the wires, the fault log and the switches' counters.
struct FabricEvidence {
  [[nodiscard]] double GetMeanLateShare() const;

  Duration duration{};
  // `duration` without its idle end. The switches' late time is measured over it.
  Duration active_duration{};
  // The switches that the evidence covers, in ascending order.
  std::vector<SwitchId> switches;

  // In order of time, as are `drains`.
  std::vector<FaultRecord> faults;
  std::vector<UnplannedPause> unplanned_pauses;
  std::vector<DrainChange> drains;
  // The longest time for which a switch did not serve its wires, without a logged fault.
  Duration longest_silence{};
  // All round trips of kLatePeriods or more, and those of over one period after a logged fault.
  std::vector<LinkDelay> link_delays;
  std::vector<RemoteSilence> remote_silences;
  // Datagrams came back on the wire from another machine's switch, over kFailoverPeriods after the
  // fault log had stopped that switch.
  std::vector<WireInterval> unexpected_arrivals;
  // The balance windows in which a wire to another machine lost over kMaxUsableLossFraction.
  std::vector<LossyInterval> lossy_intervals;
  std::vector<ArrivalLog> arrival_logs;
  // In ascending order of address.
  std::vector<MachineEvidence> machines;
  // The round trip and the loss of UnderlayPeer, over all peers of the worst machine.
  Duration underlay_delay{};
  double underlay_loss_fraction = 0;

  uint64_t sample_count = 0;
  // Overwritten before the collector read them.
  uint64_t missed_sample_count = 0;
  uint32_t max_hop_count = 0;
  Violations loops;

  std::vector<FailoverRecord> failovers;
  // Only those that last for over GetMaxSendGap, which bounds their number.
  std::vector<RemoteSends> remote_sends;
  // For each wire and rack, one entry that spans all shorter ones. It can have gaps of any length.
  std::vector<RemoteSends> sparse_remote_sends;

  // Hashed samples that were compared with an earlier one of the same flow and usable hops.
  uint64_t fallback_comparison_count = 0;
  // The longest time from a start of a switch to a packet that it hashed for that reason.
  Duration longest_restart_fallback{};
  Violations fallback_violations;

  LinkLoad link_load;
  // In any order.
  std::vector<HotWindow> hot_windows;

  // False in results before 0.5.0.
  bool has_wait_samples = false;
  // The longest, in any order.
  std::vector<WaitSpan> waits;
  // An entry for each machine and class with any load.
  std::vector<ClassLoad> class_loads;
  std::vector<PriorityInversion> inversions;
  // Only in a run without flows of its own; in descending order of size.
  std::vector<SampledFlow> largest_flows;

  SwitchTotals totals;
  std::vector<LossRecord> losses;
  // Those whose ToR has refused frames as input_lost.
  std::vector<RackId> input_loss_racks;
  std::vector<InputLoss> input_losses;
  // Those whose running ToR holds packets at the end.
  std::vector<RackId> custody_racks;
  // The most by which `confirmed` exceeded `delivered` in a poll. Zero unless one machine has every
  // ToR.
  uint64_t peak_undelivered_confirmations = 0;
  // At the start: the ToRs' deliveries less their confirmed and unconfirmed packets. Over all
  // machines, at least this much of SwitchTotals::initial_in_custody had already reached its host.
  int64_t initial_delivered_custody = 0;
  // One entry for each rack that had any.
  std::vector<OtherTraffic> other_traffic;
  // What the ToRs that `suvi apply` added during the run have accepted.
  uint64_t added_rack_packets = 0;
  // SwitchTotals::confirmed by GetFlowBucket.
  std::vector<uint64_t> bucket_confirmations;
  // Their digests, modulo 2^32; see base/packet_digest.h.
  std::vector<uint64_t> bucket_digests;
  // SwitchTotals::initial_in_custody, SwitchTotals::accepted and SwitchTotals::delivered by RackId.
  std::vector<uint64_t> initial_custody_packets;
  std::vector<uint64_t> accepted_packets;
  std::vector<uint64_t> delivered_packets;
  // From then on, only `switch_snapshots` show the fabric's links and their states.
  Duration topology_change_time = kOpenEnd;
  // When a sampled header first listed a switch that the topology lacks. Another machine can have
  // added it, so only the merge decides. With a single machine, that is an entry of `loops`
  // instead.
  Duration unknown_switch_time = kOpenEnd;
  // Not stored, unlike the bounds that depend on it.
  CapacityIncrease capacity_increase;
  // In order of time.
  std::vector<SwitchSnapshot> switch_snapshots;
};

// Consecutive packets of one flow that never arrived, or a flow that did not complete.
struct FlowLoss {
  // Names the flow and its hosts.
  std::string flow;
  RackId source = 0;
  RackId destination = 0;
  // Zero if it is unknown, or if only a notice was lost.
  uint32_t packet_count = 0;
  // The first and the last of them were sent no earlier than this.
  Duration first_send{};
  Duration last_send{};
  // When the packet after them arrived; otherwise `has_resumed` is false, and this is the flow's
  // last send.
  Duration end{};
  bool has_resumed = false;
  // The flow has resumed, and a packet before them arrived too.
  bool is_inner_gap = false;
  // When the sender had the receiver's final answer that packets were missing.
  Duration notice_time = kOpenEnd;
};

// From the hosts' records.
struct HostEvidence {
  PacketTotals packets;
  std::vector<PortFailure> port_failures;
  // Packets that were reordered, duplicated or corrupted.
  Violations order_violations;
  std::vector<FlowLoss> flow_losses;
  // Indexed by RackId: all packets that its hosts sent, and the data packets that covered hosts
  // sent to it and received from it.
  std::vector<uint64_t> sent_packets;
  std::vector<uint64_t> data_packets_to;
  std::vector<uint64_t> data_packets_from;
  // Indexed by RackId: every packet that arrived at its hosts, in any state.
  std::vector<uint64_t> arrived_packets;
  // The part of those that belonged to another run or program.
  std::vector<uint64_t> foreign_packets;
  // The run's packets that arrived, by GetFlowBucket.
  std::vector<uint64_t> bucket_arrivals;
  // Their digests, modulo 2^32, and see HostRecords.
  std::vector<uint64_t> bucket_digests;
  uint32_t first_ports = 0;
  std::vector<InterruptedFlow> interrupted_flows;
  // By flow index modulo kCounterBucketCount: the flows from covered hosts that can have had a
  // packet in custody when one of their ToRs lost its state, and the incomplete ones among them.
  std::vector<uint64_t> bucket_wiped_flows;
  std::vector<uint64_t> bucket_incomplete_flows;
  // See HostRecords.
  std::vector<std::vector<RackId>> notified_racks;
  uint64_t presumed_dependency_count = 0;
  uint64_t cancelled_flow_count = 0;
  std::vector<MinDelay> min_delays;
  // Flows whose source is covered: the rows of flows.csv. It is 0 in a file that lacks the field.
  uint64_t flow_count = 0;
  // The digests of those rows, and ComputeOfferEnd; 0 in a file that lacks the field.
  uint64_t flow_digest = 0;
  uint64_t row_digest = 0;
  Duration offer_end{};
  // One entry for each host that carried data.
  std::vector<HostLoad> host_loads;
  // Flows that lost packets under a stated exception, and have no entry in `flow_losses`.
  uint64_t excused_flow_count = 0;
  Duration longest_delivery_gap{};
  DurationHistogram lateness;

  // Ethernet frame bytes, by RackId and then by bin of kBinPeriods.
  std::vector<std::vector<uint64_t>> offered_bytes;
  // The same for all racks together.
  std::vector<uint64_t> received_bytes;
  // The offered bytes that leave their rack, in the same bins.
  std::vector<PairLoad> pair_loads;
};

// Returns the delay above which a wake-up counts as late. Shapers and windows absorb shorter ones.
Duration GetLatenessThreshold(const Settings& settings);
// Estimates the sum of the durations in `histogram` that lie between `minimum` and `maximum`.
Duration SumDurations(const DurationHistogram& histogram, Duration minimum, Duration maximum);

struct RunInfo {
  [[nodiscard]] bool HasSameDigests(const RunInfo& other) const {
    return workload_digest == other.workload_digest &&
           (dependency_digest == other.dependency_digest || dependency_digest == 0 ||
            other.dependency_digest == 0);
  }

  bool is_simulated = false;
  // A simulated run that has neither used the machine model without CPU time, as all did before
  // these fields existed.
  bool is_network_model = false;
  uint64_t simulated_core_count = 0;
  // Equal on all machines of one run, and different between runs.
  uint64_t run_id = 0;
  // Of the flow file; see digests.h. Each is 0 in a file that lacks the field.
  uint64_t workload_digest = 0;
  uint64_t dependency_digest = 0;
  // False in the results of releases whose ToRs gave their packets up after a long downtime.
  bool keeps_packets_after_downtime = false;
};

// What a merge keeps of one machine's result.
struct EvidencePart {
  MachineAddress address = 0;
  Settings settings;
  uint64_t peak_flowlet_entries = 0;
  Duration duration{};
};

struct Evidence {
  // Adds another machine's evidence of the same run. Throws InputError if it belongs to another run
  // or covers a switch twice.
  void Merge(Evidence other);
  [[nodiscard]] bool is_complete() const {
    return fabric.switches.size() == topology.switches.size();
  }
  [[nodiscard]] bool IsCovered(SwitchId id) const {
    return std::ranges::binary_search(fabric.switches, id);
  }
  // Returns until when the load of `wire` was recorded; zero if its sender is not covered.
  [[nodiscard]] Duration GetObservationEnd(WireIndex wire) const;
  // Evidence that is not merged is its own only part.
  [[nodiscard]] std::vector<EvidencePart> ListParts() const;
  // A machine without a result is taken to have the settings of `topology`.
  [[nodiscard]] const Settings& GetSettings(MachineAddress machine) const;
  // Returns the least and the greatest hold_timeout that the ToR of `rack` had during `interval`.
  [[nodiscard]] std::pair<Duration, Duration> GetHoldTimeoutRange(RackId rack,
                                                                  Interval interval = {
                                                                      -kOpenEnd, kOpenEnd}) const;
  [[nodiscard]] Duration GetHoldTimeout(RackId rack, Interval interval) const {
    return GetHoldTimeoutRange(rack, interval).first;
  }
  [[nodiscard]] Duration probe_period() const { return topology.settings.probe_period.value(); }
  [[nodiscard]] Duration bin_width() const { return kBinPeriods * probe_period(); }

  RunInfo info;
  Topology topology;
  FabricEvidence fabric;
  HostEvidence hosts;
  // It has the parts of several machines, so a machine without one left no result. Not stored.
  bool is_merged = false;
  // Empty unless `is_merged`. Not stored.
  std::vector<EvidencePart> parts;
};

}  // namespace suvi
