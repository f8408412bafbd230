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
// A link that was not saturated sends an outage's backlog within this multiple of its length.
constexpr double kMaxBacklogRatio = kSaturatedUtilization / (1 - kSaturatedUtilization);
// The number of times at which the end of a backlog is tested.
constexpr int kBacklogStepCount = 8;

// The wires on the shortest paths of the intact fabric between two racks.
std::vector<WireIndex> ListPathWires(const Topology& topology, RackId source, RackId destination) {
  const FabricState state(topology);
  const std::vector<uint16_t> from_source = state.ComputeDistances(source);
  const std::vector<uint16_t> to_destination = state.ComputeDistances(destination);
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
        all_incidents_(incidents),
        evidence_(result.evidence),
        topology_(evidence_.topology),
        flow_(flow),
        life_{flow.start, flow.is_completed() ? flow.finish : evidence_.fabric.duration},
        failover_time_(kFailoverPeriods * evidence_.probe_period()),
        scope_(MakeFlowScope(evidence_, flow)) {
    for (const Incident& incident : incidents) {
      const bool is_harmful =
          incident.kind == IncidentKind::kFailure || incident.kind == IncidentKind::kUnplannedPause;
      if (!is_harmful || incident.begin >= life_.end || !IsOnPath(incident)) continue;
      path_incidents_.push_back(&incident);
      if (GetOverlap(incident.begin, GetRecoveryTime(incident)) > Duration::zero()) {
        incidents_.push_back(&incident);
      }
    }
  }

  [[nodiscard]] FlowCause ExplainIncompleteFlow() const {
    // The first loss decides the outcome, and the flow's life lasts to the end of the run.
    for (const Incident* incident : incidents_) {
      if (CanLosePackets(*incident)) return DescribeIncident(*incident);
    }
    const Candidate lossy_link = FindLossyLastPath();
    if (lossy_link.delay > Duration::zero()) return lossy_link.cause;
    return {CauseKind::kUnknown, "no logged fault on its shortest paths explains a loss"};
  }

  [[nodiscard]] FlowCause ExplainSlowFlow(bool is_underlay_limited) const {
    if (const auto cause = FindDirectCause(is_underlay_limited)) return *cause;
    if (const auto cause = FindDelayedNotice(is_underlay_limited)) return *cause;
    return {CauseKind::kUnknown,
            fmt::format("no single fault, link or machine explains half of its delay of {:.1f} ms",
                        1e3 * ToSeconds(flow_.GetCompletionTime() - flow_.ideal_time))};
  }

 private:
  // Returns the part of the flow's delay that a cause must be able to explain.
  [[nodiscard]] Duration GetMinDelay() const {
    return FromSeconds(kMinExplainedShare *
                       ToSeconds(flow_.GetCompletionTime() - flow_.ideal_time));
  }

  [[nodiscard]] std::optional<FlowCause> FindDirectCause(bool is_underlay_limited) const {
    const Duration min_delay = GetMinDelay();
    // If every path ran at its link rate, more CPU time would have gained nothing.
    const bool is_link_limited = AreAllPathsFull(life_);
    // From the causes that certainly delayed the flow to those that only may have.
    for (const Candidate& candidate :
         {FindOutage(min_delay), FindHostLink(kSaturatedUtilization),
          is_link_limited ? Candidate() : FindStarvedMachine(scope_), FindLossyLastPath(),
          FindLostCapacity(), FindSlowedLink(/*is_reverse=*/false), FindFabricLink(),
          FindSlowedLink(/*is_reverse=*/true), FindHostLink(0), FindTransitFault(),
          FindUnderlayPair(scope_, is_underlay_limited), FindStall(scope_)}) {
      if (candidate.delay >= min_delay) return candidate.cause;
    }
    return std::nullopt;
  }

  // Returns the bytes that `host` sent or received in `interval`; nothing if they were not
  // recorded.
  [[nodiscard]] std::optional<double> FindHostBytes(HostIndex host, ByteSeries HostLoad::*series,
                                                    Interval interval) const {
    const auto load = std::ranges::find(evidence_.hosts.host_loads, host, &HostLoad::host);
    if (load == evidence_.hosts.host_loads.end()) return std::nullopt;
    return ((*load).*series).SumBytes(interval.begin, interval.end);
  }

  [[nodiscard]] bool WasSendingAtLinkRate(HostIndex host, Interval interval) const {
    return FindHostBytes(host, &HostLoad::sent, interval).value_or(0) >=
           kSaturatedUtilization *
               GetHostLinkRate(topology_, host).GetBytesIn(interval.end - interval.begin);
  }

  [[nodiscard]] Duration ComputeSourceIdleTime(Interval interval) const {
    const double bytes = FindHostBytes(flow_.source, &HostLoad::sent, interval).value_or(0);
    const double busy_s =
        bytes / GetHostLinkRate(topology_, flow_.source).GetBytesIn(std::chrono::seconds(1));
    return std::max(interval.end - interval.begin - FromSeconds(busy_s), Duration::zero());
  }

  // The completion notice shares the receiver's port with the receiver's own flows. If the data
  // arrived in time while a fault held one of those back, the notice waited behind it.
  [[nodiscard]] std::optional<FlowCause> FindDelayedNotice(bool is_underlay_limited) const {
    const Interval wait{flow_.last_send + failover_time_, flow_.finish};
    if (wait.end - wait.begin < GetMinDelay() || WasSendingAtLinkRate(flow_.destination, wait) ||
        FindHostBytes(flow_.destination, &HostLoad::received, {flow_.first_send, wait.begin})
                .value_or(0) < kSaturatedUtilization * CountFrameBytes(flow_)) {
      return std::nullopt;
    }
    for (const FlowResult& other : result_.flows) {
      if (other.source != flow_.destination || !other.is_completed() ||
          other.first_send > flow_.last_send || other.finish < flow_.finish) {
        continue;
      }
      std::optional<FlowCause> cause =
          FlowAnalysis(result_, all_incidents_, other).FindDirectCause(is_underlay_limited);
      if (!cause || cause->kind != CauseKind::kFault) continue;
      cause->detail = fmt::format(
          "{}; it delayed a flow from host {} to host {}, behind which the completion notice "
          "waited",
          cause->detail.substr(0, cause->detail.find(';')), other.source, other.destination);
      return cause;
    }
    return std::nullopt;
  }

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
    for (const Incident* incident : path_incidents_) {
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

  // Returns until when `incident` stopped one of the flow's ToRs, or left it no shortest path.
  [[nodiscard]] std::optional<Duration> FindOutageEnd(const Incident& incident) const {
    if (IsAtOwnTor(incident)) return incident.end;
    if (HasPath(GetState(incident.begin))) return std::nullopt;
    // The outage lasts until the first repair that restores a path.
    Duration end = incident.end;
    for (const Incident* other : path_incidents_) {
      if (other->end > incident.begin && other->end < end && HasPath(GetState(other->end))) {
        end = other->end;
      }
    }
    return end;
  }

  [[nodiscard]] bool CanLosePackets(const Incident& incident) const {
    // A crash of the source's ToR closes the host's port, with the frames that it has not read.
    if (incident.is_crash && incident.target == scope_.source_rack) return true;
    if (incident.has_lost_state && IsAtOwnTor(incident)) return true;
    const auto is_long = [&](Duration end) {
      return end >= life_.end ||
             end + failover_time_ - incident.begin >=
                 evidence_.GetHoldTimeout(scope_.source_rack, {incident.begin, end});
    };
    if (!is_long(incident.end)) return false;
    const std::optional<Duration> end = FindOutageEnd(incident);
    return end && is_long(*end);
  }

  // Of the bytes that the flows of `is_on_link` moved in `interval`, returns the share of those
  // that started from `time` on.
  template <typename Predicate>
  [[nodiscard]] double ComputeNewShare(Duration time, Interval interval,
                                       Predicate is_on_link) const {
    double new_bytes = 0;
    double total_bytes = 0;
    for (const FlowResult& other : result_.flows) {
      if (!other.is_completed() || !is_on_link(other)) continue;
      const double bytes =
          CountFrameBytes(other) *
          GetOverlapShare({std::clamp(time, other.start, other.finish), other.finish}, interval);
      total_bytes += bytes;
      if (other.start >= time) new_bytes += bytes;
    }
    return total_bytes > 0 ? new_bytes / total_bytes : 1;
  }

  // Looks for a link of the flow's hosts, or a set of all its paths, that was full in `after` only
  // with the traffic that `outage` held back. Returns the share of newer flows in its load. Both
  // directions of a host's link count, since acknowledgments and the notice travel back.
  [[nodiscard]] std::optional<double> FindBacklog(Interval outage, Interval after) const {
    const Interval before{std::max(2 * outage.begin - outage.end, Duration::zero()), outage.begin};
    if (before.end <= before.begin) return std::nullopt;
    for (const HostLoad& load : evidence_.hosts.host_loads) {
      if (load.host != flow_.source && load.host != flow_.destination) continue;
      const Rate rate = GetHostLinkRate(topology_, load.host);
      for (const bool is_source : {true, false}) {
        const auto is_full = [&](Interval interval) {
          return (is_source ? load.sent : load.received).SumBytes(interval.begin, interval.end) >=
                 kSaturatedUtilization * rate.GetBytesIn(interval.end - interval.begin);
        };
        if (!is_full(after) || is_full(before)) continue;
        const double share = ComputeNewShare(outage.end, after, [&](const FlowResult& other) {
          return (is_source ? other.source : other.destination) == load.host;
        });
        if (share < kSaturatedUtilization) return share;
      }
    }
    if (!AreAllPathsFull(after) || AreAllPathsFull(before)) return std::nullopt;
    const std::vector<RackId> racks = ListHostRacks(topology_);
    const double share = ComputeNewShare(outage.end, after, [&](const FlowResult& other) {
      return racks[other.source] == scope_.source_rack ||
             racks[other.destination] == scope_.destination_rack;
    });
    return share < kSaturatedUtilization ? std::optional(share) : std::nullopt;
  }

  // A flow that `outage` held back loses the time of the newer flows, which it would have preceded.
  // A newer flow waits for as long as the backlog lasts.
  [[nodiscard]] Duration ComputeBacklogDelay(Interval outage) const {
    const Duration begin = std::max(life_.begin, outage.end + failover_time_);
    const Duration max_end =
        std::min(life_.end,
                 outage.end + FromSeconds(kMaxBacklogRatio * ToSeconds(outage.end - outage.begin)));
    for (int step = kBacklogStepCount; step > 0 && begin < max_end; --step) {
      const Duration time = (max_end - begin) * step / kBacklogStepCount;
      if (const std::optional<double> new_share = FindBacklog(outage, {begin, begin + time})) {
        return life_.begin < outage.end ? FromSeconds(*new_share * ToSeconds(time)) : time;
      }
    }
    return {};
  }

  // Finds the outage that, with its backlog, covers most of the flow's life.
  [[nodiscard]] Candidate FindOutage(Duration min_delay) const {
    Candidate longest;
    for (const Incident* incident : path_incidents_) {
      const Duration begin = incident->begin;
      const Duration max_length = std::min(incident->end, life_.end) - begin;
      const Duration max_delay =
          GetOverlap(begin, begin + failover_time_ +
                                FromSeconds((1 + kMaxBacklogRatio) * ToSeconds(max_length)));
      if (max_delay < min_delay || max_delay <= longest.delay) continue;
      const std::optional<Duration> outage_end = FindOutageEnd(*incident);
      if (!outage_end) continue;
      const Duration end = std::min(*outage_end, life_.end);
      Duration delay = GetOverlap(begin, end + failover_time_) + ComputeBacklogDelay({begin, end});
      // A source that kept its link full lost only its idle time, and that after its last send. A
      // ToR drains its backlog by pausing the host, so the idle time can follow the outage.
      const Interval sends{std::max(begin, flow_.start), std::min(end, flow_.last_send)};
      if (sends.begin < sends.end && WasSendingAtLinkRate(flow_.source, sends)) {
        const double idle_s = (1 - kSaturatedUtilization) * ToSeconds(sends.end - sends.begin);
        delay = std::min(delay, FromSeconds(idle_s) +
                                    ComputeSourceIdleTime({sends.end, flow_.last_send}) +
                                    flow_.finish - flow_.last_send);
      }
      KeepLonger(longest, {delay, DescribeIncident(*incident)});
    }
    return longest;
  }

  // Traffic cannot leave a link that loses too much to be usable while no better path exists.
  [[nodiscard]] Candidate FindLossyLastPath() const {
    Candidate longest;
    for (const Incident* lossy : incidents_) {
      if (lossy->fault.action != FaultAction::kSetLoss || lossy->severity < 1) continue;
      const WireIndex lossy_wire =
          2 * FindLink(topology_, lossy->target, lossy->fault.peer).value();
      for (const Incident* other : incidents_) {
        if (other->begin < lossy->begin || other->begin >= lossy->end) continue;
        FabricState state = GetState(other->begin);
        if (!state.IsAlive(lossy_wire) || !HasPath(state)) continue;
        for (const WireIndex wire : scope_.wires) {
          if (state.GetLink(wire).loss_fraction >= kMaxUsableLossFraction) state.CutLink(wire);
        }
        if (HasPath(state)) continue;
        KeepLonger(longest, {GetOverlap(other->begin, std::min(other->end, lossy->end)),
                             DescribeIncident(*lossy, "; every shortest path left was lossy")});
      }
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
        const size_t link = FindLink(topology_, fault.target, fault.peer).value();
        delay = 2 * (FromSeconds(fault.value) - topology_.links[link].delay);
      } else if (fault.action == FaultAction::kSetRate) {
        delay = FromSeconds(incident->severity *
                            ToSeconds(GetQueueDelay(Rate::FromBitsPerSecond(fault.value))));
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

  [[nodiscard]] FullWires FindFullWires(Interval interval, std::span<const WireIndex> wires) const {
    const LinkLoad& load = evidence_.fabric.link_load;
    const Duration bin_width = load.bin_periods * evidence_.probe_period();
    const int64_t first_bin = interval.begin / bin_width;
    const int64_t bin_count = std::max<int64_t>(interval.end / bin_width - first_bin, 1);
    const UsablePaths paths(evidence_, {},
                            {first_bin * bin_width, (first_bin + bin_count) * bin_width});
    FullWires full;
    for (const WireIndex wire : wires) {
      const uint64_t bytes =
          load.SumBytes(wire, first_bin * load.bin_periods, bin_count * load.bin_periods);
      const double utilization = static_cast<double>(bytes) / paths.GetCapacity(wire);
      if (utilization >= kSaturatedUtilization) full[wire] = utilization;
    }
    return full;
  }

  [[nodiscard]] bool AreAllPathsFull(Interval interval) const {
    const FullWires full = FindFullWires(interval, scope_.wires);
    if (full.empty()) return false;
    const FabricState state = GetState((interval.begin + interval.end) / 2);
    return HasPath(state) && !HasPath(state, full);
  }

  [[nodiscard]] Interval ClipToLife(const Incident& incident) const {
    return {std::max(incident.begin, life_.begin), std::min(incident.end, life_.end)};
  }

  [[nodiscard]] std::string DescribeBusiest(const FullWires& full) const {
    const auto& [wire, utilization] =
        *std::ranges::max_element(full, {}, &FullWires::value_type::second);
    return fmt::format("{}, on one of its shortest paths, was {:.0f}% busy",
                       FormatWire(topology_, wire), 100 * std::min(utilization, 1.0));
  }

  // Returns the share of the flow's parallel wires that `incident` affects.
  [[nodiscard]] double ComputePathShare(const Incident& incident) const {
    const std::vector<uint16_t> distances =
        FabricState(topology_).ComputeDistances(scope_.source_rack);
    const uint16_t distance =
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
      FullWires full = FindFullWires(ClipToLife(*incident), scope_.wires);
      std::erase_if(full, [&](const auto& entry) { return AffectsWire(*incident, entry.first); });
      if (full.empty()) continue;
      const Duration delay = FromSeconds(incident->severity * ComputePathShare(*incident) *
                                         ToSeconds(GetOverlap(incident->begin, incident->end)));
      total += delay;
      KeepLonger(longest, {delay, DescribeIncident(*incident, "; " + DescribeBusiest(full))});
    }
    return {total, longest.cause};
  }

  [[nodiscard]] bool CanAvoid(const FullWires& full) const {
    return topology_.settings.policy == PolicyKind::kSuvi && HasPath(GetState(life_.end), full);
  }

  // Under ecmp a flow has one path, so a slowed link on it carries all of its bytes at that time.
  [[nodiscard]] bool CanHaveCrossed(const Incident& slowed) const {
    if (topology_.settings.policy != PolicyKind::kEcmp) return true;
    const Duration time = GetOverlap(slowed.begin, slowed.end);
    const Rate host_rate = GetHostLinkRate(topology_, flow_.source);
    return Rate::FromBitsPerSecond(slowed.fault.value).GetBytesIn(time) +
               host_rate.GetBytesIn(flow_.GetCompletionTime() - time) >=
           static_cast<double>(flow_.size_bytes);
  }

  // A slowed link that is full delays the flow's data in one direction, and its acknowledgments in
  // the other.
  [[nodiscard]] Candidate FindSlowedLink(bool is_reverse) const {
    Candidate longest;
    for (const Incident* incident : incidents_) {
      if (incident->fault.action != FaultAction::kSetRate) continue;
      const WireIndex wire = *std::ranges::find_if(
          scope_.wires, [&](WireIndex other) { return AffectsWire(*incident, other); });
      if (!is_reverse && !CanHaveCrossed(*incident)) continue;
      const WireIndex tested_wire = is_reverse ? wire ^ 1 : wire;
      const FullWires full = FindFullWires(ClipToLife(*incident), {&tested_wire, 1});
      if (full.empty()) continue;
      FullWires avoided = FindFullWires(life_, scope_.wires);
      avoided.try_emplace(wire);
      Duration time = GetOverlap(incident->begin, incident->end);
      if (CanAvoid(avoided)) time = std::min(time, evidence_.probe_period());
      KeepLonger(longest, {FromSeconds(incident->severity * ToSeconds(time)),
                           DescribeIncident(*incident, "; " + DescribeBusiest(full))});
    }
    return longest;
  }

  // A full link can hold the flow back for all its life, unless the policy moves it to a free path.
  [[nodiscard]] Candidate FindFabricLink() const {
    const FullWires full = FindFullWires(life_, scope_.wires);
    if (full.empty()) return {};
    const Duration delay = CanAvoid(full) ? evidence_.probe_period() : flow_.GetCompletionTime();
    return {delay, {CauseKind::kFabricLink, DescribeBusiest(full)}};
  }

  const RunResult& result_;
  std::span<const Incident> all_incidents_;
  const Evidence& evidence_;
  const Topology& topology_;
  const FlowResult& flow_;
  Interval life_;
  Duration failover_time_;
  FlowScope scope_;
  // The failures and unplanned pauses within `scope_` that began before the end of `life_`.
  std::vector<const Incident*> path_incidents_;
  // Those of them that overlap `life_`.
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
