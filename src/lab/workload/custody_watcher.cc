#include "lab/workload/custody_watcher.h"

namespace suvi {

void CustodyWatcher::Poll(Duration now, const TorCounterFinder& find_counters) {
  constexpr int kPollsPerQueryInterval = 4;
  if (now < next_poll_time_) return;
  next_poll_time_ = now + context_.query_interval / kPollsPerQueryInterval;

  const std::vector<HostIndex>& hosts =
      context_.placement.active_hosts[context_.placement.local_machine];
  ports_.resize(hosts.size());
  std::optional<RackId> previous_rack;
  const SwitchCounters* counters = nullptr;
  Duration machine_custody_time{};
  bool has_machine_lost = false;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const auto [rack, port_index] = GetHostLocation(context_.topology, hosts[index]);
    if (std::exchange(previous_rack, rack) != rack) counters = find_counters(rack);
    Port& port = ports_[index];
    if (counters == nullptr || counters->host_ports[port_index].GetInCustody() == 0) {
      port.empty_time = now;
    }
    if (counters != nullptr) {
      const uint64_t count = counters->host_ports[port_index].given_up.Get();
      if (std::exchange(port.given_up_count, count).value_or(count) != count) {
        port.last_loss_time = now;
      }
    }
    SharedValue<Duration>& custody_time = context_.shared_states[hosts[index]].custody_time;
    if (port.last_loss_time > now - context_.tracker.silence_timeout()) {
      custody_time.Set({});
      has_machine_lost = true;
    } else if (now - port.empty_time >= context_.query_interval) {
      custody_time.Set(now);
    }
    machine_custody_time = std::max(machine_custody_time, custody_time.Get());
  }
  context_.tracker.SetCustodyTime(has_machine_lost ? Duration::zero() : machine_custody_time);
}

}  // namespace suvi
