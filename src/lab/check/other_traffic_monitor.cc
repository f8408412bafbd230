#include "lab/check/other_traffic_monitor.h"

#include <algorithm>

namespace suvi {

OtherTrafficMonitor::OtherTrafficMonitor(
    const WatchedFabric& fabric, const std::optional<std::vector<HostIndex>>& attached_hosts) {
  if (!attached_hosts) return;
  attached_ports_.resize(fabric.topology.addresses.rack_count());
  for (const HostIndex host : *attached_hosts) {
    const auto [rack, port] = GetHostLocation(fabric.topology, host);
    attached_ports_[rack].push_back(port);
  }
}

OtherTraffic OtherTrafficMonitor::ReadTotals(RackId rack, const SwitchCounters& counters) const {
  OtherTraffic totals{rack};
  if (rack >= attached_ports_.size()) return totals;
  totals.tap_overflow = counters.refused[RefusalReason::kTapOverflow].Get();
  totals.tap_kernel_drop = counters.refused[RefusalReason::kTapKernelDrop].Get();
  // `suvi apply` can add ports, so this includes those that the topology lacks.
  for (size_t port = 0; port < kMaxHostsPerRack; ++port) {
    if (std::ranges::count(attached_ports_[rack], port) > 0) continue;
    const HostPortCounters& port_counters = counters.host_ports[port];
    totals.port_refused_frames += port_counters.port_refused_frames.Get();
    totals.refused += port_counters.refused.Get();
    totals.accepted += port_counters.accepted.Get();
    totals.confirmed += port_counters.confirmed.Get();
    totals.given_up += port_counters.given_up.Get();
    totals.sent_bytes += port_counters.rx_bytes.Get() + port_counters.port_refused_bytes.Get();
    totals.received_bytes += port_counters.tx_bytes.Get();
    totals.delivered += port_counters.delivered.Get();
  }
  return totals;
}

uint64_t OtherTrafficMonitor::ReadRunCount(RackId rack, const SwitchCounters& counters,
                                           Counter SwitchCounters::*total,
                                           Counter HostPortCounters::*part) const {
  return attached_ports_.empty() ? (counters.*total).Get() : SumRunPorts(rack, counters, part);
}

uint64_t OtherTrafficMonitor::SumRunPorts(RackId rack, const SwitchCounters& counters,
                                          Counter HostPortCounters::*part) const {
  uint64_t sum = 0;
  for (const HostPortIndex port : attached_ports_[rack]) {
    sum += (counters.host_ports[port].*part).Get();
  }
  return sum;
}

uint64_t OtherTrafficMonitor::ReadRunLosses(RackId rack, const SwitchCounters& counters) const {
  if (attached_ports_.empty()) return counters.dropped.GetTotal() + counters.unconfirmed.GetTotal();
  return SumRunPorts(rack, counters, &HostPortCounters::given_up);
}

}  // namespace suvi
