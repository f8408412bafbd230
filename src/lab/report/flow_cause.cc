#include "lab/report/flow_cause.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/fabric_state.h"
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

double EstimateFrameBytes(const FlowResult& flow) {
  return static_cast<double>(Flow{.size_bytes = flow.size_bytes}.GetFrameBytes());
}

// A possible cause, with the load of its link during the flow's life.
struct LinkCause {
  double utilization = 0;
  FlowCause cause;
};

class FlowAnalysis {
 public:
  FlowAnalysis(const RunResult& result, std::span<const Incident> incidents, const FlowResult& flow)
      : result_(result),
        topology_(result.evidence.topology),
        incidents_(incidents),
        flow_(flow),
        life_{flow.start, flow.is_completed() ? flow.finish : result.evidence.fabric.duration},
        source_rack_(GetHostLocation(topology_, flow.source).rack),
        destination_rack_(GetHostLocation(topology_, flow.destination).rack),
        wires_(ListPathWires(topology_, source_rack_, destination_rack_)) {}

  [[nodiscard]] std::optional<FlowCause> ExplainIncompleteFlow() const {
    if (auto cause = FindIncident([&](const Incident& incident) { return IsAtOwnTor(incident); })) {
      return cause;
    }
    return FindIncident([](const Incident&) { return true; });
  }

  [[nodiscard]] std::optional<FlowCause> ExplainSlowFlow(bool is_machine_limited) const {
    const LinkCause host_link = std::max(MeasureHostLink(true), MeasureHostLink(false),
                                         [](const LinkCause& left, const LinkCause& right) {
                                           return left.utilization < right.utilization;
                                         });
    if (host_link.utilization >= kSaturatedUtilization) return host_link.cause;

    // Traffic has left a failed hop after kFailoverPeriods. Later, only the lost capacity matters.
    const Duration onset = life_.begin - kFailoverPeriods * result_.evidence.probe_period();
    if (auto cause = FindIncident([&](const Incident& incident) {
          return incident.begin >= onset || IsAtOwnTor(incident);
        })) {
      return cause;
    }
    const LinkCause fabric_link = FindBusiestFabricLink();
    std::optional<FlowCause> lasting_fault = FindIncident([](const Incident&) { return true; });
    if (fabric_link.utilization >= kSaturatedUtilization) {
      if (!lasting_fault) return fabric_link.cause;
      lasting_fault->detail += "; " + fabric_link.cause.detail;
      return lasting_fault;
    }
    if (host_link.utilization > 0) return host_link.cause;
    if (is_machine_limited) return std::nullopt;
    if (lasting_fault) return lasting_fault;
    return FindLateness().value_or(FlowCause{
        CauseKind::kUnknown, fmt::format("no fault; the busiest link of its paths averaged {:.0f}%",
                                         100 * fabric_link.utilization)});
  }

 private:
  [[nodiscard]] Duration GetDelay() const { return flow_.GetCompletionTime() - flow_.ideal_time; }

  [[nodiscard]] bool IsAtOwnTor(const Incident& incident) const {
    return !incident.peer &&
           (incident.target == source_rack_ || incident.target == destination_rack_);
  }

  [[nodiscard]] bool IsOnPath(const Incident& incident) const {
    return IsAtOwnTor(incident) || std::ranges::any_of(wires_, [&](WireIndex wire) {
             const SwitchId sender = GetSender(topology_, wire);
             if (!incident.peer) return sender == incident.target;
             return std::minmax(sender, GetReceiver(topology_, wire)) ==
                    std::minmax(incident.target, *incident.peer);
           });
  }

  // Of the harmful incidents on the flow's paths that `is_selected` accepts, describes the one that
  // lasted for most of its life.
  template <typename Predicate>
  [[nodiscard]] std::optional<FlowCause> FindIncident(Predicate is_selected) const {
    const Incident* longest = nullptr;
    Duration longest_overlap = Duration::min();
    size_t count = 0;
    for (const Incident& incident : incidents_) {
      const Duration overlap =
          std::min(incident.end, life_.end) - std::max(incident.begin, life_.begin);
      const bool is_harmful =
          incident.kind == IncidentKind::kFailure || incident.kind == IncidentKind::kUnplannedPause;
      if (!is_harmful || overlap < Duration::zero() || !is_selected(incident) ||
          !IsOnPath(incident)) {
        continue;
      }
      ++count;
      if (overlap > longest_overlap)
        std::tie(longest, longest_overlap) = std::pair(&incident, overlap);
    }
    if (longest == nullptr) return std::nullopt;
    return FlowCause{
        longest->kind == IncidentKind::kFailure ? CauseKind::kFault : CauseKind::kSlowMachine,
        fmt::format("{} at {:.3f} s{}", longest->action, ToSeconds(longest->begin),
                    count > 1 ? fmt::format(", and {} more on its paths", count - 1) : "")};
  }

  // Takes each other flow of the host as evenly spread over its time on that link. The utilization
  // is 0 if those flows are too small to explain the delay.
  [[nodiscard]] LinkCause MeasureHostLink(bool is_source) const {
    const HostIndex host = is_source ? flow_.source : flow_.destination;
    double other_bytes = 0;
    size_t other_count = 0;
    for (const FlowResult& other : result_.flows) {
      if ((is_source ? other.source : other.destination) != host || &other == &flow_ ||
          !other.is_completed()) {
        continue;
      }
      const double share =
          GetOverlapShare({other.first_send, is_source ? other.last_send : other.finish}, life_);
      other_bytes += share * EstimateFrameBytes(other);
      other_count += share > 0 ? 1 : 0;
    }
    const Rate rate = GetHostLinkRate(topology_, host);
    if (other_bytes < kMinExplainedShare * rate.GetBytesIn(GetDelay())) return {};
    const double utilization =
        (other_bytes + EstimateFrameBytes(flow_)) / rate.GetBytesIn(flow_.GetCompletionTime());
    return {utilization,
            {is_source ? CauseKind::kSourceLink : CauseKind::kDestinationLink,
             fmt::format("host {} {} {} other flow{}; its link was about {:.0f}% busy", host,
                         is_source ? "sent" : "received", other_count, other_count == 1 ? "" : "s",
                         100 * std::min(utilization, 1.0))}};
  }

  [[nodiscard]] LinkCause FindBusiestFabricLink() const {
    const Evidence& evidence = result_.evidence;
    const LinkLoad& load = evidence.fabric.link_load;
    FabricState state(topology_);
    for (const FaultRecord& record : evidence.fabric.faults) {
      if (record.end <= life_.begin) state.Apply(record.fault);
    }
    const Duration bin_width = load.bin_periods * evidence.probe_period();
    const int64_t first_bin = life_.begin / bin_width;
    const int64_t bin_count = std::max<int64_t>(life_.end / bin_width - first_bin, 1);
    LinkCause busiest;
    for (const WireIndex wire : wires_) {
      const auto bytes = static_cast<double>(
          load.SumBytes(wire, first_bin * load.bin_periods, bin_count * load.bin_periods));
      const double utilization =
          bytes /
          Rate::FromBitsPerSecond(state.GetLink(wire).rate_bps).GetBytesIn(bin_count * bin_width);
      if (utilization <= busiest.utilization) continue;
      busiest = {utilization,
                 {CauseKind::kFabricLink,
                  fmt::format("{}, on one of its shortest paths, was {:.0f}% busy",
                              FormatWire(topology_, wire), 100 * std::min(utilization, 1.0))}};
    }
    return busiest;
  }

  // A stall too short to be an unplanned pause has no time stamp, only a bucket in a histogram.
  [[nodiscard]] std::optional<FlowCause> FindLateness() const {
    const Evidence& evidence = result_.evidence;
    const Duration lateness = std::max(evidence.fabric.totals.lateness.GetQuantile(1),
                                       evidence.hosts.lateness.GetQuantile(1));
    if (lateness < GetLatenessThreshold(topology_.settings) ||
        ToSeconds(lateness) < kMinExplainedShare * ToSeconds(GetDelay())) {
      return std::nullopt;
    }
    return FlowCause{
        CauseKind::kSlowMachine,
        fmt::format("no link was full, and switches or hosts woke up to {:.1f} ms late "
                    "during the run",
                    1e3 * ToSeconds(lateness))};
  }

  const RunResult& result_;
  const Topology& topology_;
  std::span<const Incident> incidents_;
  const FlowResult& flow_;
  Interval life_;
  RackId source_rack_;
  RackId destination_rack_;
  std::vector<WireIndex> wires_;
};

}  // namespace

FlowCause FindLikelyCause(const RunResult& result, std::span<const Incident> incidents,
                          bool is_machine_limited, const FlowResult& flow) {
  if (flow.start == kNoTime) return {CauseKind::kUnknown, "the run ended before it could start"};
  if (flow.is_completed() &&
      ToSeconds(flow.GetCompletionTime()) <= kMaxSlowdownOfSize * ToSeconds(flow.ideal_time)) {
    return {CauseKind::kSize, "within 10% of its time alone on the fabric"};
  }
  const FlowAnalysis analysis(result, incidents, flow);
  const std::optional<FlowCause> cause = flow.is_completed()
                                             ? analysis.ExplainSlowFlow(is_machine_limited)
                                             : analysis.ExplainIncompleteFlow();
  if (cause) return *cause;
  if (is_machine_limited) {
    return {CauseKind::kSlowMachine, "CPU time or the underlay set the pace of the run"};
  }
  return {CauseKind::kUnknown, "no fault on its paths"};
}

}  // namespace suvi
