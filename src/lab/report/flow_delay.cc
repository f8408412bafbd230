#include "lab/report/flow_delay.h"

#include <algorithm>

#include "lab/check/wait_monitor.h"
#include "lab/report/outage_backlog.h"
#include "lab/workload/class_queues.h"
#include "lab/workload/host_frames.h"
#include "lab/workload/load_meter.h"

namespace suvi {
namespace {

// The instants that are examined in each stage of a flow's life.
constexpr int kStepCount = 256;
// A flow that has no sampled wait for this many probe periods has caught up.
constexpr int kMaxIdlePeriods = 2;

Duration Scale(Duration duration, double factor) {
  return FromSeconds(ToSeconds(duration) * factor);
}

double CountFrameBytes(const FlowResult& flow) {
  return static_cast<double>(flow.size_bytes + flow.sent_packets * kFrameHeaderBytes);
}

// Calls `visit` with the middle and the length of each step, from the last to the first.
template <typename Visitor>
void VisitSteps(Interval interval, Visitor visit) {
  const Duration length = interval.end - interval.begin;
  for (int step = kStepCount - 1; step >= 0 && length > Duration::zero(); --step) {
    visit(interval.begin + Scale(length, (step + 0.5) / kStepCount), length / kStepCount);
  }
}

// Adds `parts` to `sums`, in proportion if they exceed `limit`. Returns the time added.
Duration AddParts(const DelayParts& parts, Duration limit, DelayParts& sums) {
  Duration total{};
  for (const auto& [key, time] : parts) total += time;
  const double factor = total > limit ? ToSeconds(limit) / ToSeconds(total) : 1;
  for (const auto& [key, time] : parts) sums[key] += Scale(time, factor);
  return std::min(total, limit);
}

// What the instants of one flow claim of its delay. They can claim more than there is.
class DelayClaims {
 public:
  DelayClaims(WaitLocator& locator, const OutageBacklog& backlog)
      : locator_(locator), backlog_(backlog) {}

  // The flow was held for `lost_time` of the instant's `length`. `is_limited` says that its rate
  // depended on the site, and `is_own` that its own packets were behind it.
  void AddWait(Wait wait, Duration instant, Duration length, Duration lost_time, bool is_limited,
               bool is_own) {
    wait = backlog_.AttributeWait(wait, instant);
    const CauseKind kind = wait.site.kind;
    const bool is_stall = kind == CauseKind::kNoRoute || kind == CauseKind::kRetransmission ||
                          kind == CauseKind::kSlowMachine;
    double share = wait.fault != nullptr ? wait.fault_share : static_cast<double>(is_stall);
    if (wait.attribution != Attribution::kDirect && !is_limited) share = 0;
    Duration time = std::min(Scale(length, share), is_own ? length : lost_time);
    if (wait.attribution == Attribution::kBacklog) time = Scale(lost_time, share);
    // Later packets go on while one is delayed or sent again, so however many that happens to, a
    // link costs the flow one such wait, unless it also holds the window.
    if (IsLinkWait(wait.site.wait_kind) && wait.span != nullptr) {
      Duration& used_time = link_times_[wait.site.location];
      const bool is_exhausted = used_time >= wait.span->wait;
      used_time += time;
      if (is_exhausted) locator_.DemoteLink(wait.site.location);
      if (is_exhausted && !is_limited) time = {};
    }
    const bool is_reordering =
        IsLinkWait(wait.site.wait_kind) && wait.span != nullptr && lost_time == Duration::zero();
    if (time > Duration::zero()) {
      (is_reordering ? reorderings_ : stalls_)[{wait.site, wait.fault, wait.attribution}] += time;
    }
    if (lost_time > time) queues_[{wait.site}] += lost_time - time;
  }

  // Stalls and faults come first, since the queues at the end of the flow can be their backlog.
  void DivideTime(Duration time, DelayParts& parts) const {
    // A late copy leaves a backlog only at the destination's link, when the resequencer releases
    // it.
    Duration backlog_time{};
    for (const auto& [key, queue_time] : queues_) {
      if (key.site.kind == CauseKind::kDestinationLink) backlog_time += queue_time;
    }
    DelayParts stalls = stalls_;
    AddParts(reorderings_, backlog_time, stalls);
    time -= AddParts(stalls, time, parts);
    time -= AddParts(queues_, time, parts);
    parts[{}] += time;
  }

 private:
  WaitLocator& locator_;
  const OutageBacklog& backlog_;
  DelayParts stalls_;
  // Losses and delays of single copies before the flow's last send.
  DelayParts reorderings_;
  DelayParts queues_;
  // By WireIndex.
  std::map<uint32_t, Duration> link_times_;
};

// For an instant after the flow's last send, at which `locator`'s packets were on their way.
std::optional<Wait> FindTailWait(const WaitLocator& locator, const FlowResult& flow, Duration time,
                                 Duration recovery_time) {
  if (const std::optional<Wait> outage = locator.FindOutage(time)) return outage;
  if (const std::optional<Wait> wait = locator.FindPacketWait(time)) return wait;
  // The last frames, or the notice, can be in the socket of a paused port.
  if (locator.GetPausedShare(time) > 0) return locator.ExplainPause(time);
  // Routes return some time after an outage, and a ToR that stops takes no sample.
  if (const auto outage = locator.FindOutage(std::max(time - recovery_time, flow.start))) {
    return outage;
  }
  // If many packets have the same wait, only some are sampled.
  return locator.FindChannelWait(time, flow.finish - flow.last_send);
}

Wait LocateTailWait(const WaitLocator& data, const WaitLocator& notice, const FlowResult& flow,
                    Duration time, Duration recovery_time) {
  if (time < flow.delivery) return FindTailWait(data, flow, time, recovery_time).value_or(Wait());
  std::optional<Wait> wait = FindTailWait(notice, flow, time, recovery_time);
  // A lost notice is replaced by the answer to a query, which has the flow's 5-tuple.
  if (!wait) wait = data.FindPacketWait(time);
  if (wait) wait->site.is_notice = true;
  return wait.value_or(Wait());
}

}  // namespace

DelayAnalyzer::DelayAnalyzer(const RunResult& result, std::span<const Incident> incidents)
    : result_(result),
      evidence_(result.evidence),
      incidents_(incidents),
      faults_(evidence_.topology, incidents),
      rack_spans_(evidence_.topology.addresses.rack_count()),
      host_flows_(evidence_.topology.addresses.host_count()) {
  for (const WaitSpan& span : evidence_.fabric.waits) {
    (span.kind == WaitKind::kLinkLoss ? link_losses_ : rack_spans_[span.source_rack])
        .push_back(&span);
  }
  for (size_t index = 0; index < result.flows.size(); ++index) {
    host_flows_[result.flows[index].source].push_back(index);
  }
}

WaitLocator DelayAnalyzer::CreateLocator(HostIndex source, HostIndex destination, uint32_t flow_key,
                                         TrafficClass traffic_class, Interval interval) {
  std::vector<const WaitSpan*> spans;
  for (const auto* candidates :
       {&rack_spans_[GetHostLocation(evidence_.topology, source).rack], &link_losses_}) {
    std::ranges::copy_if(*candidates, std::back_inserter(spans), [&](const WaitSpan* span) {
      // Each class has its own channels and pauses.
      return span->begin <= interval.end && span->end >= interval.begin &&
             (span->traffic_class == traffic_class || span->flow_key == flow_key ||
              span->kind == WaitKind::kLinkLoss);
    });
  }
  return {evidence_, faults_, std::move(spans), source, destination, flow_key};
}

WaitLocator DelayAnalyzer::CreateNoticeLocator(const FlowResult& flow, Interval interval) {
  const auto get_address = [&](HostIndex host) {
    return evidence_.topology.addresses.GetHostAddress(GetHostLocation(evidence_.topology, host));
  };
  return CreateLocator(
      flow.destination, flow.source,
      FrameCodec::GetNoticeHash(get_address(flow.destination), get_address(flow.source), flow.dscp),
      flow.traffic_class, interval);
}

SourceLoad DelayAnalyzer::MeasureSourceLoad(const FlowResult& flow) const {
  const Rate rate = GetHostLinkRate(evidence_.topology, flow.source);
  const Duration end = std::max(flow.last_send, flow.start + Duration(1));
  SourceLoad load;
  double max_bytes = 0;
  ClassSet lower_classes = 0;
  double bytes = CountFrameBytes(flow);
  for (const uint32_t index : host_flows_[flow.source]) {
    const FlowResult& other = result_.flows[index];
    if (&other == &flow || other.sent_packets == 0) continue;
    // A host writes ahead of its link.
    const Duration other_end =
        other.last_send + rate.GetTransferTime(CountFrameBytes(other) / other.sent_packets);
    const Duration overlap = std::min(other_end, end) - std::max(other.first_send, flow.start);
    if (overlap <= Duration::zero()) continue;
    ++load.flow_count;
    bytes += CountFrameBytes(other) * ToSeconds(overlap) / ToSeconds(other_end - other.first_send);
    // It sends higher classes first, and one packet of each flow of a class in turn.
    if (other.traffic_class < flow.traffic_class) {
      max_bytes += CountFrameBytes(other);
    } else if (other.traffic_class == flow.traffic_class) {
      max_bytes +=
          CountFrameBytes(other) * std::min(1.0 * flow.sent_packets / other.sent_packets, 1.0);
    } else {
      lower_classes |= GetClassBit(other.traffic_class);
    }
  }
  load.max_time = rate.GetTransferTime(max_bytes);
  VisitClasses(lower_classes, [&](TrafficClass index) {
    load.max_time +=
        Scale(end - flow.start, evidence_.topology.classes.minimum_shares[index] / 100.0);
  });
  load.utilization = std::min(bytes / rate.GetBytesIn(end - flow.start), 1.0);
  return load;
}

DelayParts DelayAnalyzer::DivideDelay(const FlowResult& flow, std::string_view flow_id) {
  const Duration delay = std::max(flow.GetCompletionTime() - flow.ideal_time, Duration::zero());
  const Duration recovery_time = kFailoverPeriods * evidence_.probe_period();
  WaitLocator data = CreateLocator(flow.source, flow.destination, GetFlowIdKey(flow_id),
                                   flow.traffic_class, {flow.start - recovery_time, flow.finish});
  const WaitLocator notice = CreateNoticeLocator(flow, {flow.last_send, flow.finish});
  const OutageBacklog backlog(evidence_.topology, incidents_, result_.flows, flow);
  DelayClaims claims(data, backlog);
  VisitSteps({flow.last_send, flow.finish}, [&](Duration time, Duration length) {
    claims.AddWait(LocateTailWait(data, notice, flow, time, recovery_time), time, length, length,
                   true, true);
  });

  const Duration send_delay =
      std::clamp(flow.last_send - flow.start - flow.ideal_time, Duration::zero(), delay);
  // A flow with a rate makes up for pauses before this time.
  const Duration first_pause_time =
      flow.last_send - send_delay -
      GetHostLinkRate(evidence_.topology, flow.source).GetTransferTime(CountFrameBytes(flow));
  Duration paused_time{};
  Duration wait_time = flow.last_send;
  bool has_backlog = true;
  VisitSteps({flow.start, flow.last_send}, [&](Duration time, Duration length) {
    const Duration lost_time =
        time >= first_pause_time ? Scale(length, data.GetPausedShare(time)) : Duration::zero();
    paused_time += lost_time;
    std::optional<Wait> wait = data.FindOutage(time);
    if (!wait) wait = data.FindPacketWait(time);
    if (wait && wait->site.kind == CauseKind::kSourceLink) wait.reset();
    has_backlog &= wait_time - time <= kMaxIdlePeriods * evidence_.probe_period() + length;
    if (wait || lost_time > Duration::zero()) wait_time = time;
    if (lost_time > Duration::zero()) {
      const Wait pause = data.ExplainPause(time);
      claims.AddWait(pause, time, length, lost_time, true, wait && wait->site == pause.site);
    } else if (wait && has_backlog) {
      claims.AddWait(*wait, time, length, {}, data.IsInIngressQueue(time), true);
    }
  });

  DelayParts parts;
  const Duration host_time = send_delay - std::min(paused_time, send_delay);
  const Duration shared_time = std::min(host_time, MeasureSourceLoad(flow).max_time);
  const Wait sharing{{CauseKind::kSourceLink, WaitKind::kSourceLink, flow.source}};
  parts[{sharing.site}] = shared_time;
  VisitSteps({flow.start, flow.last_send}, [&](Duration time, Duration /*length*/) {
    const Wait wait = backlog.AttributeWait(sharing, time);
    const Duration backlog_time = Scale(shared_time, wait.fault_share) / kStepCount;
    parts[{wait.site, wait.fault, wait.attribution}] += backlog_time;
    parts[{wait.site}] -= backlog_time;
  });
  // The port took frames and the link was free, so the host itself was late, unless the pause has
  // no sample.
  const bool is_simulated = evidence_.info.is_simulated;
  parts[is_simulated ? DelayKey()
                     : DelayKey{{CauseKind::kSlowMachine, WaitKind::kSourceLink, flow.source}}] +=
      host_time - shared_time;
  claims.DivideTime(delay - host_time, parts);
  return parts;
}

const Incident* DelayAnalyzer::FindLossFault(const FlowResult& flow, std::string_view flow_id) {
  const Topology& topology = evidence_.topology;
  const RackPair racks{GetHostLocation(topology, flow.source).rack,
                       GetHostLocation(topology, flow.destination).rack};
  const Duration end = evidence_.fabric.duration;
  const Duration recovery_time = kFailoverPeriods * evidence_.probe_period();
  // Every packet of the flow needs both ToRs, and a path between them. The first loss decides.
  for (const Incident& incident : incidents_) {
    if (incident.kind != IncidentKind::kFailure || incident.end < flow.start) continue;
    const bool is_at_own_tor =
        !incident.peer && (incident.target == racks.source || incident.target == racks.destination);
    // A port that closes takes the frames with it that were not read.
    const auto is_own_failure = [&](const PortFailure& failure) {
      return (failure.host == flow.source || failure.host == flow.destination) &&
             GetHostLocation(topology, failure.host).rack == incident.target &&
             failure.time >= incident.begin && failure.time - recovery_time <= incident.end;
    };
    if (is_at_own_tor && (incident.has_lost_state ||
                          std::ranges::any_of(evidence_.hosts.port_failures, is_own_failure))) {
      return &incident;
    }
    const Duration begin = std::max(incident.begin, flow.start);
    const Duration expiry_time =
        std::clamp(begin + evidence_.GetHoldTimeout(racks.source, {begin, end}) - recovery_time,
                   begin, std::max(begin, end));
    if (faults_.FindOutage(racks, begin) == &incident &&
        faults_.FindOutage(racks, expiry_time) != nullptr) {
      return &incident;
    }
  }
  const std::optional<Wait> loss =
      CreateLocator(flow.source, flow.destination, GetFlowIdKey(flow_id), flow.traffic_class,
                    {flow.start, end})
          .FindLastLoss();
  if (loss && loss->fault != nullptr && loss->fault->fault.action == FaultAction::kSetLoss) {
    return loss->fault;
  }
  // A link that is removed before any copy is resent leaves no recorded loss.
  return faults_.FindLossyLastLink(racks, flow.start);
}

}  // namespace suvi
