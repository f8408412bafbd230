#include "lab/check/outage_log.h"

#include <algorithm>

#include "lab/check/fabric_state.h"

namespace suvi {
namespace {

// The end of an interval that outlasts the run; far enough from the maximum to add to.
constexpr Duration kOpenEnd = Duration::max() / 2;
// A host reconnects, and a channel that timed out is probed again, within this time.
constexpr Duration kReconnectTime = std::chrono::seconds(1);
// A packet waits in its host's socket and its ToR's queue for at most this long without an outage.
constexpr Duration kMaxQueueTime = std::chrono::seconds(5);

bool IsOpen(const std::vector<Interval>& intervals) {
  return !intervals.empty() && intervals.back().end == kOpenEnd;
}

// Opens an interval at `time`, or reopens the last one if it has not ended by then.
void OpenInterval(std::vector<Interval>& intervals, Duration time) {
  if (intervals.empty() || intervals.back().end < time) intervals.push_back({time});
  intervals.back().end = kOpenEnd;
}

bool IsAnyNonempty(const std::vector<std::vector<Interval>>& lists) {
  return std::ranges::any_of(lists, [](const auto& list) { return !list.empty(); });
}

}  // namespace

OutageLog::OutageLog(const Topology& topology, const FabricEvidence& evidence)
    : topology_(topology),
      evidence_(evidence),
      crashes_(topology.addresses.rack_count()),
      has_timeout_loss_(crashes_.size()),
      has_crash_loss_(crashes_.size()) {
  for (const LossRecord& loss : evidence.losses) {
    if (loss.reason == LossReason::kHoldTimeout || loss.reason == LossReason::kHostDisconnected) {
      has_timeout_loss_[loss.rack] = true;
    }
    if (loss.reason == LossReason::kIngressCrash || loss.reason == LossReason::kEgressRestart) {
      has_crash_loss_[loss.rack] = true;
    }
  }
  for (const FaultRecord& record : evidence.faults) {
    const Fault& fault = record.fault;
    if (fault.target >= crashes_.size()) continue;
    std::vector<Interval>& crashes = crashes_[fault.target];
    if (fault.action == FaultAction::kKill || IsStart(fault.action)) {
      OpenInterval(crashes, record.begin);
    }
    if (IsStart(fault.action)) crashes.back().end = record.end;
  }
}

bool OutageLog::HasAnyTorCrashed() const { return IsAnyNonempty(crashes_); }

bool OutageLog::HasLongOutage(RackId source) { return IsAnyNonempty(GetLongOutages(source)); }

bool OutageLog::IsLossAllowed(RackId source, RackId destination, Interval sends) {
  const Settings& settings = topology_.settings;
  const Duration recovery_time = kSettlingPeriods * settings.probe_period.value() + kReconnectTime;
  const auto overlaps = [&](const Interval& interval) {
    return interval.begin <= sends.end + settings.hold_timeout + kMaxQueueTime &&
           sends.begin <= interval.end + recovery_time;
  };
  // A packet can have been held until a much later crash only if that crash is the counted reason.
  // The destination's ToR holds the flow's completion notice.
  const bool may_have_been_held =
      !has_timeout_loss_[source] && (has_crash_loss_[source] || has_crash_loss_[destination]);
  const auto is_exposed = [&](const Interval& crash) {
    return may_have_been_held ? sends.begin <= crash.end + recovery_time : overlaps(crash);
  };
  return std::ranges::any_of(crashes_[source], is_exposed) ||
         std::ranges::any_of(crashes_[destination], is_exposed) ||
         std::ranges::any_of(GetLongOutages(source)[destination], overlaps);
}

const OutageLog::Outages& OutageLog::GetLongOutages(RackId source) {
  const auto [entry, is_new] = long_outages_.try_emplace(source, crashes_.size());
  Outages& outages = entry->second;
  if (!is_new) return outages;

  // An outage lasts until the routes are back, which takes no longer than a failover.
  const Duration convergence_time = kFailoverPeriods * topology_.settings.probe_period.value();
  FabricState state(topology_);
  for (const FaultRecord& record : evidence_.faults) {
    state.Apply(record.fault);
    const std::vector<uint8_t> distances = state.ComputeDistances(source);
    for (size_t rack = 0; rack < outages.size(); ++rack) {
      if (distances[rack] == FabricState::kUnreachable) {
        OpenInterval(outages[rack], record.begin);
      } else if (IsOpen(outages[rack])) {
        outages[rack].back().end = record.end + convergence_time;
      }
    }
  }
  for (std::vector<Interval>& intervals : outages) {
    std::erase_if(intervals, [&](const Interval& interval) {
      return interval.end - interval.begin < topology_.settings.hold_timeout;
    });
  }
  return outages;
}

}  // namespace suvi
