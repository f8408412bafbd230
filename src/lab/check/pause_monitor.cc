#include "lab/check/pause_monitor.h"

namespace suvi {

void PauseMonitor::Update(const FabricState& state, Duration earliest_time, Duration now) {
  update_time_ = std::max(update_time_, now);
  if (pause_times_.empty() && silence_times_.empty()) return CloseRecords(earliest_time);
  FabricState actual_state = state;
  for (const auto& [id, time] : pause_times_) actual_state.Apply({time, FaultAction::kPause, id});
  for (const auto& [wire, time] : silence_times_) actual_state.CutLink(wire);
  if (!failover_) failover_.emplace(fabric_);
  failover_->Update(actual_state, earliest_time, update_time_);
}

void PauseMonitor::Poll(const FabricState& state, std::map<WireIndex, Duration> silence_times,
                        Duration now) {
  const Duration period = fabric_.probe_period();
  // Spans all changes since the last poll.
  Interval changes{kOpenEnd, Duration::zero()};
  const auto add_change = [&](Duration begin, Duration end) {
    changes = {std::min(changes.begin, begin), std::max(changes.end, end)};
  };
  for (const SwitchId id : fabric_.switches) {
    const Duration begin = fabric_.states[id]->service().GetPauseBegin(period) - fabric_.start_time;
    if (const auto entry = pause_times_.find(id);
        entry != pause_times_.end() && entry->second != begin) {
      pause_times_.erase(entry);
      add_change(poll_time_, now);
    }
    if (state.IsRunning(id) && now - begin > kFailoverPeriods * period &&
        pause_times_.try_emplace(id, begin).second) {
      add_change(begin, begin + period);
    }
  }
  for (const auto& [wire, begin] : silence_times_) {
    const auto entry = silence_times.find(wire);
    if (entry == silence_times.end() || entry->second != begin) add_change(poll_time_, now);
  }
  for (const auto& [wire, begin] : silence_times) {
    const auto entry = silence_times_.find(wire);
    if (entry == silence_times_.end() || entry->second != begin) add_change(begin, begin);
  }
  silence_times_ = std::move(silence_times);
  poll_time_ = now;
  if (changes.begin != kOpenEnd) Update(state, changes.begin, changes.end);
  if (failover_) failover_->Poll();
}

void PauseMonitor::Finish(FabricEvidence& evidence) {
  CloseRecords(evidence.duration);
  std::erase_if(records_, [&](const FailoverRecord& record) {
    return std::ranges::any_of(evidence.failovers, [&](const FailoverRecord& logged) {
      return logged.wire == record.wire && !logged.is_hop_starved && logged.since < record.until &&
             record.since < logged.until;
    });
  });
  std::ranges::copy(records_, std::back_inserter(evidence.failovers));
}

void PauseMonitor::CloseRecords(Duration until) {
  if (!failover_) return;
  for (FailoverRecord& record : failover_->Finish(until)) {
    record.is_behind_pause = true;
    if (!record.is_hop_dead) records_.push_back(record);
  }
  failover_.reset();
}

}  // namespace suvi
