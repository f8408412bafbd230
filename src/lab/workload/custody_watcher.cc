#include "lab/workload/custody_watcher.h"

#include "management/topology/resolve.h"

namespace suvi {

// A held packet is noticed within two samples, which must end well before the silence timeout.
CustodyWatcher::CustodyWatcher(TrafficContext& context)
    : context_(context),
      sample_interval_(
          std::max(context.query_interval, std::min(2 * ComputeRoundTrip(context.topology),
                                                    context.tracker.silence_timeout() / 3))) {}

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
      const HostPortCounters& port_counters = counters->host_ports[port_index];
      const uint64_t count = port_counters.given_up.Get();
      if (std::exchange(port.given_up_count, count).value_or(count) != count) {
        port.last_loss_time = now;
      }
      if (now - port.sample_time >= sample_interval_) {
        port.has_old_packet = port_counters.confirmed.Get() + count < port.accepted_count;
        port.accepted_count = port_counters.accepted.Get();
        port.sample_time = now;
      }
    }
    HostSharedState& state = context_.shared_states[hosts[index]];
    SharedValue<Duration>& custody_time = state.custody_time;
    const bool has_traffic = now - state.last_traffic_time.Get() < 2 * context_.query_interval;
    if (port.last_loss_time > now - context_.tracker.silence_timeout()) {
      custody_time.Set({});
      has_machine_lost = true;
    } else if (now - port.empty_time >= context_.query_interval &&
               (port.has_old_packet || has_traffic)) {
      custody_time.Set(now);
    }
    machine_custody_time = std::max(machine_custody_time, custody_time.Get());
  }
  context_.tracker.SetCustodyTime(has_machine_lost ? Duration::zero() : machine_custody_time);
}

}  // namespace suvi
