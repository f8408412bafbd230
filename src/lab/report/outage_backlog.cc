#include "lab/report/outage_backlog.h"

#include <algorithm>

namespace suvi {
namespace {

// At a load of 85%, a backlog drains within this multiple of the stop's length.
constexpr int kMaxDrainFactor = 6;
// A flow that needs this multiple of its ideal time was slow for reasons of its own.
constexpr int kUsualSlowdown = 2;

}  // namespace

OutageBacklog::OutageBacklog(const Topology& topology, std::span<const Incident> incidents,
                             std::span<const FlowResult> flows, const FlowResult& flow) {
  const RackId source_rack = GetHostLocation(topology, flow.source).rack;
  const RackId destination_rack = GetHostLocation(topology, flow.destination).rack;
  const auto get_length = [](const Incident& stop) { return stop.end - stop.begin; };
  for (const Incident& stop : incidents) {
    if (stop.kind == IncidentKind::kFailure && !stop.peer && stop.end < flow.finish &&
        (stop.target == source_rack || stop.target == destination_rack) &&
        flow.start < stop.end + kMaxDrainFactor * get_length(stop) &&
        (stop_ == nullptr || get_length(stop) > get_length(*stop_))) {
      stop_ = &stop;
    }
  }
  if (stop_ == nullptr) return;
  const auto get_held_time = [&](const FlowResult& held) {
    return std::max(std::min(held.finish, stop_->end) - std::max(held.start, stop_->begin),
                    Duration::zero());
  };
  const std::vector<RackId> racks = ListHostRacks(topology);
  const auto list_competitors = [&](HostIndex source, HostIndex destination) {
    std::vector<Competitor> competitors;
    for (const FlowResult& other : flows) {
      const HostIndex host = stop_->target == racks[source] ? other.source : other.destination;
      if (racks[host] != stop_->target || &other == &flow || !other.is_completed() ||
          other.finish <= flow.start || other.start >= flow.finish) {
        continue;
      }
      // The stop moved the ends of both flows by the time for which it held them.
      Duration backlog_time = other.finish - (get_held_time(other) - get_held_time(flow));
      if (get_held_time(other) > Duration::zero()) {
        backlog_time = std::min(backlog_time, other.start + kUsualSlowdown * other.ideal_time);
      }
      competitors.push_back({{other.start, other.finish},
                             backlog_time,
                             other.source == source,
                             other.destination == destination});
    }
    return competitors;
  };
  data_competitors_ = list_competitors(flow.source, flow.destination);
  notice_competitors_ = list_competitors(flow.destination, flow.source);
}

Wait OutageBacklog::AttributeWait(Wait wait, Duration time) const {
  const CauseKind kind = wait.site.kind;
  const bool is_queue = kind <= CauseKind::kFabricLink || kind == CauseKind::kDestinationLink;
  if (stop_ == nullptr || time < stop_->end || !is_queue) return wait;
  double total_count = 0;
  double backlog_count = 0;
  for (const Competitor& competitor :
       wait.site.is_notice ? notice_competitors_ : data_competitors_) {
    if (time < competitor.life.begin || time >= competitor.life.end ||
        (kind == CauseKind::kSourceLink && !competitor.has_same_source) ||
        (kind == CauseKind::kDestinationLink && !competitor.has_same_destination)) {
      continue;
    }
    ++total_count;
    if (time >= competitor.backlog_time) ++backlog_count;
  }
  if (const double share = backlog_count / std::max(total_count, 1.0); share > wait.fault_share) {
    wait.fault = stop_;
    wait.fault_share = share;
    wait.attribution = Attribution::kBacklog;
  }
  return wait;
}

}  // namespace suvi
