// The rounds of the network model, in which no event waits for the end of its round.
#include <algorithm>

#include "lab/sim/simulated_fabric.h"

namespace suvi {

std::span<TimePoint> SimulatedFabric::GetHostWakeTimes(SwitchId id) {
  const SwitchConfig& config = switches_[id].config();
  if (!config.is_tor()) return {};
  return std::span(host_wake_times_)
      .subspan(config.addresses.first_hosts[id], config.host_ports.size());
}

TimePoint SimulatedFabric::GetIdealWakeTime(SwitchId id, TimePoint now) {
  TimePoint time = switches_[id].GetWakeTime(now);
  for (const TimePoint host_time : GetHostWakeTimes(id)) time = std::min(time, host_time);
  return time;
}

void SimulatedFabric::RunIdealRound(TimePoint end_time) {
  // A host that wakes one of another rack does so without any delay.
  const bool is_parallel = hosts_ == nullptr || hosts_->AreRacksIndependent();
  const Duration length = is_parallel ? std::min(min_link_delay_, end_time - now_) : Duration();
  const TimePoint round_end = now_ + std::max(length, Duration(1));
  due_switches_.clear();
  for (TimePoint time; (time = switch_queue_.GetNextTime()) < round_end;) {
    due_switches_.push_back({static_cast<SwitchId>(switch_queue_.PopActor()), time});
  }
  const auto run_switch = [&](size_t index) {
    RunIdealEvents(due_switches_[index].id, due_switches_[index].time, round_end);
  };
  if (is_parallel) {
    thread_pool_.ForEachIndex(due_switches_.size(), run_switch);
  } else {
    for (size_t index = 0; index < due_switches_.size(); ++index) run_switch(index);
  }

  now_ = round_end - Duration(1);
  for (const DueSwitch& due : due_switches_) CarryTrains(switches_[due.id]);
  // In this order, a train seldom goes anywhere but to the end of its inbox.
  if (due_switches_.size() > 1)
    std::ranges::stable_sort(arrivals_, {}, &DatagramTrain::arrival_time);
  for (DatagramTrain& train : arrivals_) DeliverTrain(std::move(train));
  arrivals_.clear();
  for (const DueSwitch& due : due_switches_) ScheduleSwitch(due.id);
}

void SimulatedFabric::RunIdealEvents(SwitchId id, TimePoint time, TimePoint round_end) {
  SimulatedSwitch& process = switches_[id];
  const std::span<TimePoint> host_times = GetHostWakeTimes(id);
  for (; time < round_end; time = GetIdealWakeTime(id, time)) {
    // Hosts go first, so that the batch of the same instant reads their frames.
    for (size_t port = 0; port < host_times.size(); ++port) {
      if (host_times[port] > time) continue;
      host_times[port] = kNever;
      if (hosts_ == nullptr) continue;
      const TimePoint deadline = hosts_->RunHost(
          topology_.addresses.GetHostIndex({id, static_cast<HostPortIndex>(port)}), time);
      host_times[port] = std::min(host_times[port], std::max(deadline, time + Duration(1)));
      process.NoticeHostActivity(port, time);
    }
    if (process.GetWakeTime(time) > time) continue;
    process.RunBatch(time);
    BatchEffects& effects = process.effects();
    for (const HostIndex host : effects.woken_hosts) host_times[host_locations_[host].port] = time;
    effects.woken_hosts.clear();
    effects.receptions.clear();
  }
}

}  // namespace suvi
