#include "lab/report/wait_locator.h"

#include <algorithm>

namespace suvi {
namespace {

using enum WaitKind;

// A switch that is within its budget of CPU time leaves its input for up to one batch interval, or
// two with send groups.
constexpr int kMaxBatchingIntervals = 2;

// Of a link's rate. Probes and the gaps between batches take the rest.
constexpr double kFullUtilization = 0.85;

bool IsActive(const WaitSpan& span, Duration time) { return span.begin <= time && time < span.end; }

bool IsInFabric(WaitKind kind) { return kind > kIngress && kind != kResequencing; }

std::span<const WaitSpan* const> FindSpans(
    const std::map<uint32_t, std::vector<const WaitSpan*>>& spans, uint32_t key) {
  const auto entry = spans.find(key);
  if (entry == spans.end()) return {};
  return entry->second;
}

// Returns the span with the longest wait among those that `predicate` accepts, or null.
template <typename Predicate>
const WaitSpan* FindLongest(std::span<const WaitSpan* const> spans, Duration time,
                            Predicate predicate) {
  const WaitSpan* longest = nullptr;
  for (const WaitSpan* span : spans) {
    if (IsActive(*span, time) && (longest == nullptr || span->wait > longest->wait) &&
        predicate(*span)) {
      longest = span;
    }
  }
  return longest;
}

// An unplanned pause is no fault, but shows a slow machine.
Wait AttributeWait(Wait wait, const Incident* incident, double share = 1) {
  if (incident == nullptr) return wait;
  if (incident->kind == IncidentKind::kUnplannedPause) {
    wait.site = {CauseKind::kSlowMachine, kSwitch, incident->target};
  } else {
    wait.fault = incident;
    wait.fault_share = share;
  }
  return wait;
}

}  // namespace

WaitLocator::WaitLocator(const Evidence& evidence, FaultTimeline& faults,
                         std::vector<const WaitSpan*> spans, HostIndex source,
                         HostIndex destination, uint32_t flow_key)
    : evidence_(evidence),
      faults_(faults),
      source_(source),
      destination_(destination),
      source_rack_(GetHostLocation(evidence.topology, source).rack),
      recovery_time_(kFailoverPeriods * evidence.probe_period()) {
  for (const WaitSpan* span : spans) {
    if (span->kind == kLinkLoss || span->kind == kQueueDiscard) {
      losses_[span->flow_key].push_back(span);
    } else if (span->kind == kPortPause) {
      if (span->location == source) pauses_.push_back(span);
    } else {
      channel_spans_[span->destination].push_back(span);
      if (span->kind == kRetransmission) retransmissions_[span->flow_key].push_back(span);
      if (span->kind <= kRetransmission && span->location == source) port_spans_.push_back(span);
      if (span->flow_key == flow_key && span->destination == destination) {
        flow_spans_.push_back(span);
      }
    }
  }
}

RackPair WaitLocator::GetRacks(HostIndex destination) const {
  return {source_rack_, GetHostLocation(evidence_.topology, destination).rack};
}

std::optional<Wait> WaitLocator::FindOutage(HostIndex destination, Duration time) const {
  const Incident* outage = faults_.FindOutage(GetRacks(destination), time);
  if (outage == nullptr) return std::nullopt;
  return AttributeWait({{CauseKind::kNoRoute, kIngress, source_}}, outage);
}

std::optional<Wait> WaitLocator::FindPacketWait(Duration time) const {
  if (const std::optional<Wait> wait = FindFabricWait(flow_spans_, destination_, time)) {
    // A short wait in the fabric does not explain a long one before it, unless it holds the
    // channel.
    if (!IsInIngressQueue(time)) return wait;
  }
  const WaitSpan* span = FindLongest(
      flow_spans_, time, [](const WaitSpan& candidate) { return !IsInFabric(candidate.kind); });
  if (span == nullptr) return std::nullopt;
  return span->kind == kSourceLink ? DescribeSpan(*span, time) : FollowChannel(*span, time);
}

std::optional<Wait> WaitLocator::FindChannelWait(Duration time, Duration max_wait) const {
  const WaitSpan* span =
      FindLongest(FindSpans(channel_spans_, destination_), time, [&](const WaitSpan& candidate) {
        return candidate.wait <= max_wait && candidate.kind >= kIngress &&
               candidate.kind != kRetransmission;
      });
  if (span == nullptr) return std::nullopt;
  return IsInFabric(span->kind) ? DescribeSpan(*span, time) : FollowChannel(*span, time);
}

bool WaitLocator::IsInIngressQueue(Duration time) const {
  return FindLongest(flow_spans_, time,
                     [](const WaitSpan& span) { return span.kind == kIngress; }) != nullptr;
}

double WaitLocator::GetPausedShare(Duration time) const {
  if (faults_.FindStop(source_rack_, time) != nullptr) return 1;
  const WaitSpan* pause = FindLongest(pauses_, time, [](const WaitSpan&) { return true; });
  if (pause == nullptr) return 0;
  return std::min(ToSeconds(pause->wait) / ToSeconds(pause->end - pause->begin), 1.0);
}

Wait WaitLocator::ExplainPause(Duration time) const {
  if (const std::optional<Wait> outage = FindOutage(source_, time)) return *outage;
  const WaitSpan* span = FindLongest(
      port_spans_, time, [](const WaitSpan& candidate) { return candidate.kind != kSourceLink; });
  if (span != nullptr) {
    Wait wait = FollowChannel(*span, time);
    wait.site.is_behind_pause = span->destination != destination_;
    return wait;
  }
  // The buffer also holds the packets that have been sent and are not confirmed.
  return FindFabricWait(flow_spans_, destination_, time)
      .value_or(Wait{{CauseKind::kPausedPort, kPortPause, source_}});
}

std::optional<Wait> WaitLocator::FindLastLoss() const {
  std::optional<Wait> last;
  for (const WaitSpan* span : flow_spans_) {
    if (span->kind != kRetransmission || (last && span->end <= last->span->end)) continue;
    if (const WaitSpan* loss = FindLoss(*span, span->end)) last = DescribeLoss(*span, *loss);
  }
  return last;
}

std::optional<Wait> WaitLocator::FindFabricWait(const Spans& spans, HostIndex destination,
                                                Duration time) const {
  const WaitSpan* span = FindLongest(spans, time, [&](const WaitSpan& candidate) {
    if (candidate.kind == kLinkDelay) return !demoted_wires_.contains(candidate.location);
    if (candidate.kind != kRetransmission) {
      return IsInFabric(candidate.kind) && !IsSuperseded(candidate, time);
    }
    // A copy that is resent without a recorded loss may only have been late.
    const WaitSpan* loss = FindLoss(candidate, time);
    return loss != nullptr && !demoted_wires_.contains(loss->location);
  });
  if (span == nullptr) {
    span = FindLongest(spans, time, [](const WaitSpan& candidate) {
      return candidate.kind == kRetransmission || candidate.kind == kLinkDelay;
    });
  }
  if (span == nullptr) return std::nullopt;
  const Wait wait = DescribeSpan(*span, time);
  if (wait.fault != nullptr || (span->kind != kNoRoute && span->kind != kRetransmission)) {
    return wait;
  }
  return FindOutage(destination, std::max(span->begin, time - recovery_time_)).value_or(wait);
}

Wait WaitLocator::FollowChannel(const WaitSpan& span, Duration time) const {
  if (const std::optional<Wait> outage = FindOutage(span.destination, time)) return *outage;
  const Spans& spans = channel_spans_.at(span.destination);
  const std::optional<Wait> wait = FindFabricWait(spans, span.destination, time);
  const bool is_held_by_stall =
      wait && wait->fault_share == 1 && !demoted_wires_.contains(wait->site.location);
  if (span.kind == kIngress && !is_held_by_stall) {
    const std::optional<Wait> uplinks = FindFullUplinks(span.destination, time);
    if (uplinks && (!wait || uplinks->fault != nullptr)) return *uplinks;
  }
  if (wait) return *wait;
  // A window stays small for some round trips after the queue that shrank it.
  for (int period = 1; period <= kFailoverPeriods; ++period) {
    const Duration earlier_time = time - period * evidence_.probe_period();
    if (earlier_time >= span.begin) {
      if (const auto outage = FindOutage(span.destination, earlier_time)) return *outage;
    }
    if (const auto earlier = FindFabricWait(spans, span.destination, earlier_time)) return *earlier;
  }
  return DescribeSpan(span, time);
}

std::optional<Wait> WaitLocator::FindFullUplinks(HostIndex destination, Duration time) const {
  const auto& hops = faults_.GetHops(GetRacks(destination));
  if (hops.empty() || time < Duration::zero()) return std::nullopt;
  const LinkLoad& load = evidence_.fabric.link_load;
  const Duration period = evidence_.probe_period();
  const size_t first_period = time / (load.bin_periods * period) * load.bin_periods;
  std::optional<WireIndex> busiest_wire;
  double total_bytes = 0;
  double total_capacity = 0;
  uint64_t max_bytes = 0;
  for (const WireIndex wire : hops.front()) {
    const uint64_t bytes = load.SumBytes(wire, first_period, load.bin_periods);
    total_bytes += static_cast<double>(bytes);
    total_capacity += (1 - faults_.SumLosses({&wire, 1}, time).share) *
                      evidence_.topology.links[wire / 2].rate.GetBytesIn(load.bin_periods * period);
    if (bytes > max_bytes) busiest_wire = wire;
    max_bytes = std::max(max_bytes, bytes);
  }
  if (!busiest_wire || total_bytes < kFullUtilization * total_capacity) return std::nullopt;
  return DescribeLinkQueue(*busiest_wire, destination, time);
}

bool WaitLocator::IsSuperseded(const WaitSpan& span, Duration time) const {
  if (span.kind != kSwitch && span.kind != kNoRoute) return false;
  bool is_resent = false;
  for (const WaitSpan* retransmission : FindSpans(retransmissions_, span.flow_key)) {
    if (IsActive(*retransmission, time)) return false;
    is_resent |= span.begin < retransmission->end && retransmission->end <= time &&
                 retransmission->end > span.end - span.wait;
  }
  return is_resent;
}

// Returns the latest loss of the flow that began by `time`, or else the first after it.
const WaitSpan* WaitLocator::FindLoss(const WaitSpan& retransmission, Duration time) const {
  const auto get_rank = [&](const WaitSpan& loss) {
    return std::pair(loss.begin > time, std::chrono::abs(loss.begin - time));
  };
  const WaitSpan* nearest = nullptr;
  for (const WaitSpan* loss : FindSpans(losses_, retransmission.flow_key)) {
    if (loss->end + evidence_.probe_period() >= retransmission.begin &&
        loss->begin <= retransmission.end &&
        (nearest == nullptr || get_rank(*loss) < get_rank(*nearest))) {
      nearest = loss;
    }
  }
  return nearest;
}

Wait WaitLocator::DescribeLoss(const WaitSpan& retransmission, const WaitSpan& loss) const {
  const WireIndex wire = loss.location;
  const Wait wait{.site = {CauseKind::kRetransmission, loss.kind, wire}, .span = &retransmission};
  // The copy may have been on its way, or in the neighbor's queue, when the fault began.
  const Duration margin = kLatePeriods * evidence_.probe_period();
  if (const Incident* failure =
          faults_.FindLinkFailure(wire, loss.end + margin, loss.end + margin - loss.begin)) {
    return AttributeWait(wait, failure);
  }
  const bool is_discard = loss.kind == kQueueDiscard;
  const Incident* impairment = faults_.FindImpairment(
      wire, is_discard ? FaultAction::kSetRate : FaultAction::kSetLoss, loss.begin);
  return AttributeWait(wait, impairment, is_discard && impairment ? impairment->severity : 1);
}

Wait WaitLocator::DescribeLinkQueue(WireIndex wire, HostIndex destination, Duration time) const {
  Wait wait{{CauseKind::kFabricLink, kLinkQueue, wire}};
  if (const Incident* failure = faults_.FindLinkFailure(wire, time)) {
    return AttributeWait(wait, failure);
  }
  const CapacityLoss loss = faults_.MeasureHopLoss(wire, GetRacks(destination), time);
  const Incident* slowdown = faults_.FindImpairment(wire, FaultAction::kSetRate, time);
  if (slowdown != nullptr && slowdown->severity >= loss.share) {
    return AttributeWait(wait, slowdown, slowdown->severity);
  }
  wait.attribution = Attribution::kDisplaced;
  return AttributeWait(wait, loss.fault, loss.share);
}

Wait WaitLocator::DescribeSpan(const WaitSpan& span, Duration time) const {
  const auto make_wait = [&](CauseKind kind) {
    return Wait{.site = {kind, span.kind, span.location}, .span = &span};
  };
  const auto find_unavoidable_fault = [&](SwitchId id) {
    return faults_.FindUnavoidableFault(id, GetRacks(span.destination).destination, time);
  };
  switch (span.kind) {
    case kSourceLink:
      return make_wait(CauseKind::kSourceLink);
    case kIngress:
      return AttributeWait(make_wait(CauseKind::kIngress), find_unavoidable_fault(source_rack_));
    case kRetransmission: {
      const WaitSpan* loss = FindLoss(span, time);
      return loss != nullptr ? DescribeLoss(span, *loss) : make_wait(CauseKind::kRetransmission);
    }
    case kSwitch: {
      const Settings& settings =
          evidence_.GetSettings(GetMachine(evidence_.topology, span.location));
      const bool is_late = span.wait > kMaxBatchingIntervals * settings.batch_interval.value();
      return AttributeWait(make_wait(is_late ? CauseKind::kSlowMachine : CauseKind::kBatching),
                           faults_.FindStop(span.location, time));
    }
    case kNoRoute:
      return AttributeWait(make_wait(CauseKind::kNoRoute), find_unavoidable_fault(span.location));
    case kLinkQueue:
      return DescribeLinkQueue(span.location, span.destination, time);
    case kLinkDelay:
      return AttributeWait(make_wait(CauseKind::kFabricLink),
                           faults_.FindImpairment(span.location, FaultAction::kSetDelay,
                                                  std::max(span.begin, time - span.wait)));
    case kUnderlay:
      return make_wait(CauseKind::kSlowMachine);
    case kResequencing:
      return make_wait(CauseKind::kResequencing);
    default:
      return {.site = {CauseKind::kDestinationLink, span.kind, span.destination}, .span = &span};
  }
}

}  // namespace suvi
