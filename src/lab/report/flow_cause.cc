#include "lab/report/flow_cause.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "core/config/values.h"
#include "lab/check/fabric_state.h"
#include "lab/check/usable_paths.h"
#include "lab/report/machine_causes.h"
#include "lab/workload/load_meter.h"

namespace suvi {
namespace {

// Up to this slowdown, the flow's own bytes explain its time.
constexpr double kMaxSlowdownOfSize = 1.1;
// Below the 90% of the balance promise, because a flow's life includes its first and last round
// trip.
constexpr double kSaturatedUtilization = 0.85;
// The share of a flow's delay that a cause must be able to explain.
constexpr double kMinExplainedShare = 0.5;

// The wires on the shortest paths of the intact fabric between two racks.
std::vector<WireIndex> ListPathWires(const Topology& topology, RackId source, RackId destination) {
  const FabricState state(topology);
  const std::vector<uint8_t> from_source = state.ComputeDistances(source);
  const std::vector<uint8_t> to_destination = state.ComputeDistances(destination);
  std::vector<WireIndex> wires;
  for (WireIndex wire = 0; wire < 2 * topology.links.size(); ++wire) {
    const int length =
        from_source[GetSender(topology, wire)] + 1 + to_destination[GetReceiver(topology, wire)];
    if (length == from_source[destination]) wires.push_back(wire);
  }
  return wires;
}

double GetOverlapShare(Interval part, Interval window) {
  if (part.end <= part.begin) return part.begin >= window.begin && part.begin <= window.end ? 1 : 0;
  const Duration overlap = std::min(part.end, window.end) - std::max(part.begin, window.begin);
  return std::max(ToSeconds(overlap), 0.0) / ToSeconds(part.end - part.begin);
}

double CountFrameBytes(const FlowResult& flow) {
  return static_cast<double>(flow.size_bytes + flow.sent_packets * kFrameHeaderBytes);
}

FlowScope MakeFlowScope(const Evidence& evidence, const FlowResult& flow) {
  const RackId source = GetHostLocation(evidence.topology, flow.source).rack;
  const RackId destination = GetHostLocation(evidence.topology, flow.destination).rack;
  return {evidence, flow, source, destination,
          ListPathWires(evidence.topology, source, destination)};
}

// The utilizations from kSaturatedUtilization on.
using FullWires = std::map<WireIndex, double>;

class FlowAnalysis {
 public:
  FlowAnalysis(const RunResult& result, std::span<const Incident> incidents, const FlowResult& flow)
      : result_(result),
        evidence_(result.evidence),
        topology_(evidence_.topology),
        flow_(flow),
        life_{flow.start, flow.is_completed() ? flow.finish : evidence_.fabric.duration},
        failover_time_(kFailoverPeriods * evidence_.probe_period()),
        scope_(MakeFlowScope(evidence_, flow)) {
    for (const Incident& incident : incidents) {
      const bool is_harmful =
          incident.kind == IncidentKind::kFailure || incident.kind == IncidentKind::kUnplannedPause;
      if (is_harmful && GetOverlap(incident.begin, GetRecoveryTime(incident)) > Duration::zero() &&
          IsOnPath(incident)) {
        incidents_.push_back(&incident);
      }
    }
  }

  [[nodiscard]] FlowCause ExplainIncompleteFlow() const {
    const Candidate outage = FindOutage(topology_.settings.hold_timeout);
    if (outage.delay > Duration::zero()) return outage.cause;
    return {CauseKind::kUnknown, "no fault separated its racks"};
  }

  [[nodiscard]] FlowCause ExplainSlowFlow(bool is_underlay_limited) const {
    const Duration delay = flow_.GetCompletionTime() - flow_.ideal_time;
    const Duration min_delay = FromSeconds(kMinExplainedShare * ToSeconds(delay));
    // From the causes that certainly delayed the flow to those that only may have.
    for (const Candidate& candidate :
         {FindOutage(min_delay), FindHostLink(kSaturatedUtilization), FindStarvedMachine(scope_),
          FindLostCapacity(), FindFabricLink(), FindHostLink(0), FindTransitFault(),
          FindUnderlayPair(scope_, is_underlay_limited), FindStall(scope_)}) {
      if (candidate.delay >= min_delay) return candidate.cause;
    }
    return {CauseKind::kUnknown,
            fmt::format("no single fault, link or machine explains half of its delay of {:.1f} ms",
                        1e3 * ToSeconds(delay))};
  }

 private:
  [[nodiscard]] Duration GetOverlap(Duration begin, Duration end) const {
    return std::max(std::min(end, life_.end) - std::max(begin, life_.begin), Duration::zero());
  }

  // Routes return within a failover's time. A link's rate, delay and loss are back at once.
  [[nodiscard]] Duration GetRecoveryTime(const Incident& incident) const {
    const Duration end = std::min(incident.end, life_.end);
    return incident.fault.action >= FaultAction::kSetRate ? end : end + failover_time_;
  }

  [[nodiscard]] bool IsAtOwnTor(const Incident& incident) const {
    return !incident.peer &&
           (incident.target == scope_.source_rack || incident.target == scope_.destination_rack);
  }

  [[nodiscard]] bool AffectsWire(const Incident& incident, WireIndex wire) const {
    const SwitchId sender = GetSender(topology_, wire);
    if (!incident.peer) return sender == incident.target;
    return std::minmax(sender, GetReceiver(topology_, wire)) ==
           std::minmax(incident.target, *incident.peer);
  }

  [[nodiscard]] bool IsOnPath(const Incident& incident) const {
    return IsAtOwnTor(incident) || std::ranges::any_of(scope_.wires, [&](WireIndex wire) {
             return AffectsWire(incident, wire);
           });
  }

  [[nodiscard]] FabricState GetState(Duration time) const {
    FabricState state(topology_);
    for (const Incident* incident : incidents_) {
      if (incident->begin <= time && time < incident->end) state.Apply(incident->fault);
    }
    return state;
  }

  // Whether a shortest path of the intact fabric is alive in `state` and has none of `avoided`.
  [[nodiscard]] bool HasPath(const FabricState& state, const FullWires& avoided = {}) const {
    const auto is_allowed = [&](WireIndex wire) {
      return std::ranges::binary_search(scope_.wires, wire) && !avoided.contains(wire);
    };
    return state.ComputeDistances(scope_.source_rack, is_allowed)[scope_.destination_rack] !=
           FabricState::kUnreachable;
  }

  [[nodiscard]] FlowCause DescribeIncident(const Incident& incident,
                                           const std::string& suffix = "") const {
    const std::string text =
        fmt::format("{} at {:.3f} s", incident.action, ToSeconds(incident.begin));
    if (incident.kind == IncidentKind::kFailure) return {CauseKind::kFault, text + suffix};
    return {CauseKind::kSlowMachine,
            text + ", on machine " + FormatIpv4Address(GetMachine(topology_, incident.target))};
  }

  // Finds the longest incident that stopped one of the flow's ToRs, or took its last shortest path
  // for `min_delay`.
  [[nodiscard]] Candidate FindOutage(Duration min_delay) const {
    Candidate longest;
    for (const Incident* incident : incidents_) {
      Duration delay = GetOverlap(incident->begin, GetRecoveryTime(*incident));
      if (delay > longest.delay && !IsAtOwnTor(*incident)) {
        if (delay < min_delay || HasPath(GetState(incident->begin))) continue;
        // The outage lasts until the first repair that restores a path.
        for (const Incident* other : incidents_) {
          const Duration time = GetOverlap(incident->begin, GetRecoveryTime(*other));
          if (other->end > incident->begin && time < delay && HasPath(GetState(other->end))) {
            delay = time;
          }
        }
      }
      KeepLonger(longest, {delay, DescribeIncident(*incident)});
    }
    return longest;
  }

  // While another path exists, a failure holds packets only until the failover. Pauses recur, so
  // theirs add up.
  [[nodiscard]] Candidate FindTransitFault() const {
    Candidate longest;
    Duration pause_time{};
    for (const Incident* incident : incidents_) {
      const Fault& fault = incident->fault;
      Duration delay = GetOverlap(incident->begin, incident->begin + failover_time_);
      if (incident->kind == IncidentKind::kUnplannedPause) delay = pause_time += delay;
      if (fault.action == FaultAction::kSetLoss) {
        delay = scope_.GetLossDelay(fault.value);
      } else if (fault.action == FaultAction::kSetDelay) {
        delay = 2 * FromSeconds(fault.value);
      } else if (fault.action == FaultAction::kSetRate) {
        delay = GetQueueDelay(Rate::FromBitsPerSecond(fault.value));
      }
      KeepLonger(longest, {delay, DescribeIncident(*incident)});
    }
    return longest;
  }

  // Returns the time of one packet on a full link whose traffic moves to another within a period.
  [[nodiscard]] Duration GetQueueDelay(Rate rate) const {
    return evidence_.probe_period() + 2 * rate.GetTransferTime(topology_.settings.host_mtu);
  }

  // Takes each other flow of a host as evenly spread over its time on that link.
  [[nodiscard]] Candidate FindHostLink(double min_utilization) const {
    Candidate longest;
    for (const bool is_source : {true, false}) {
      const HostIndex host = is_source ? flow_.source : flow_.destination;
      double other_bytes = 0;
      double competing_bytes = 0;
      size_t other_count = 0;
      for (const FlowResult& other : result_.flows) {
        if ((is_source ? other.source : other.destination) != host || &other == &flow_ ||
            !other.is_completed()) {
          continue;
        }
        const double share =
            GetOverlapShare({other.first_send, is_source ? other.last_send : other.finish}, life_);
        other_bytes += share * CountFrameBytes(other);
        // A source sends one packet of each flow in turn.
        const double max_share =
            is_source ? 1.0 * flow_.sent_packets / std::max(other.sent_packets, 1U) : 1;
        competing_bytes += std::min(share, max_share) * CountFrameBytes(other);
        other_count += share > 0 ? 1 : 0;
      }
      const double capacity =
          GetHostLinkRate(topology_, host).GetBytesIn(flow_.GetCompletionTime());
      const double utilization = std::min((other_bytes + CountFrameBytes(flow_)) / capacity, 1.0);
      if (utilization < min_utilization) continue;
      // On a link that is not full, the flow gets at least the rate that the others leave.
      const double load = competing_bytes / capacity;
      const double delay_s = utilization >= kSaturatedUtilization
                                 ? load * ToSeconds(flow_.GetCompletionTime())
                                 : load / (1 - load) * ToSeconds(flow_.ideal_time);
      KeepLonger(longest,
                 {FromSeconds(delay_s),
                  {is_source ? CauseKind::kSourceLink : CauseKind::kDestinationLink,
                   fmt::format("host {} {} {} other flow{}; its link was about {:.0f}% busy", host,
                               is_source ? "sent" : "received", other_count,
                               other_count == 1 ? "" : "s", 100 * utilization)}});
    }
    return longest;
  }

  [[nodiscard]] FullWires FindFullWires(Duration begin, Duration end) const {
    const LinkLoad& load = evidence_.fabric.link_load;
    const Duration bin_width = load.bin_periods * evidence_.probe_period();
    const int64_t first_bin = std::max(begin, life_.begin) / bin_width;
    const int64_t bin_count =
        std::max<int64_t>(std::min(end, life_.end) / bin_width - first_bin, 1);
    const UsablePaths paths(evidence_, {},
                            {first_bin * bin_width, (first_bin + bin_count) * bin_width});
    FullWires full;
    for (const WireIndex wire : scope_.wires) {
      const uint64_t bytes =
          load.SumBytes(wire, first_bin * load.bin_periods, bin_count * load.bin_periods);
      const double utilization = static_cast<double>(bytes) / paths.GetCapacity(wire);
      if (utilization >= kSaturatedUtilization) full[wire] = utilization;
    }
    return full;
  }

  [[nodiscard]] std::string DescribeBusiest(const FullWires& full) const {
    const auto& [wire, utilization] =
        *std::ranges::max_element(full, {}, &FullWires::value_type::second);
    return fmt::format("{}, on one of its shortest paths, was {:.0f}% busy",
                       FormatWire(topology_, wire), 100 * std::min(utilization, 1.0));
  }

  // Returns the share of the flow's parallel wires that `incident` affects.
  [[nodiscard]] double ComputePathShare(const Incident& incident) const {
    const std::vector<uint8_t> distances =
        FabricState(topology_).ComputeDistances(scope_.source_rack);
    const uint8_t distance =
        std::min(distances[incident.target], distances[incident.peer.value_or(incident.target)]);
    double parallel_count = 0;
    double affected_count = 0;
    for (const WireIndex wire : scope_.wires) {
      if (distances[GetSender(topology_, wire)] == distance) ++parallel_count;
      if (AffectsWire(incident, wire)) ++affected_count;
    }
    return affected_count / std::max(parallel_count, 1.0);
  }

  // Traffic leaves a failed, slow or lossy path. That costs its share of the capacity if another
  // path is then full. The costs of several faults add up, and the largest one is named.
  [[nodiscard]] Candidate FindLostCapacity() const {
    Candidate longest;
    Duration total{};
    for (const Incident* incident : incidents_) {
      if (incident->kind != IncidentKind::kFailure) continue;
      FullWires full = FindFullWires(incident->begin, incident->end);
      std::erase_if(full, [&](const auto& entry) { return AffectsWire(*incident, entry.first); });
      if (full.empty()) continue;
      const Duration delay = FromSeconds(ComputePathShare(*incident) *
                                         ToSeconds(GetOverlap(incident->begin, incident->end)));
      total += delay;
      KeepLonger(longest, {delay, DescribeIncident(*incident, "; " + DescribeBusiest(full))});
    }
    return {total, longest.cause};
  }

  // A full link can hold the flow back for all its life, unless the policy moves it to a free path.
  [[nodiscard]] Candidate FindFabricLink() const {
    const FullWires full = FindFullWires(life_.begin, life_.end);
    if (full.empty()) return {};
    const bool can_move =
        topology_.settings.policy == PolicyKind::kSuvi && HasPath(GetState(life_.end), full);
    const Duration delay = can_move ? evidence_.probe_period() : flow_.GetCompletionTime();
    for (const Incident* incident : incidents_) {
      for (const auto& entry : full) {
        if (incident->fault.action == FaultAction::kSetRate &&
            AffectsWire(*incident, entry.first)) {
          return {delay, DescribeIncident(*incident, "; " + DescribeBusiest({entry}))};
        }
      }
    }
    return {delay, {CauseKind::kFabricLink, DescribeBusiest(full)}};
  }

  const RunResult& result_;
  const Evidence& evidence_;
  const Topology& topology_;
  const FlowResult& flow_;
  Interval life_;
  Duration failover_time_;
  FlowScope scope_;
  // The failures and unplanned pauses within `scope_` during `life_`.
  std::vector<const Incident*> incidents_;
};

}  // namespace

FlowCause FindLikelyCause(const RunResult& result, std::span<const Incident> incidents,
                          bool is_underlay_limited, const FlowResult& flow) {
  if (flow.start == kNoTime) return {CauseKind::kUnknown, "the run ended before it could start"};
  if (flow.is_completed() &&
      ToSeconds(flow.GetCompletionTime()) <= kMaxSlowdownOfSize * ToSeconds(flow.ideal_time)) {
    return {CauseKind::kSize, "within 10% of its time alone on the fabric"};
  }
  const FlowAnalysis analysis(result, incidents, flow);
  return flow.is_completed() ? analysis.ExplainSlowFlow(is_underlay_limited)
                             : analysis.ExplainIncompleteFlow();
}

}  // namespace suvi
