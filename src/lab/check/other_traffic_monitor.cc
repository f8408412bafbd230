#include "lab/check/other_traffic_monitor.h"

namespace suvi {

OtherTrafficMonitor::OtherTrafficMonitor(
    const WatchedFabric& fabric, const std::optional<std::vector<HostIndex>>& attached_hosts)
    : fabric_(fabric), attached_ports_(fabric.topology.addresses.rack_count()) {
  if (!attached_hosts) return;
  for (const HostIndex host : *attached_hosts) {
    const auto [rack, port] = GetHostLocation(fabric.topology, host);
    attached_ports_[rack].set(port);
  }
  for (const SwitchId id : fabric.switches) {
    if (id < attached_ports_.size()) initial_totals_.push_back(ReadTotals(id));
  }
}

void OtherTrafficMonitor::Finish(FabricEvidence& evidence) const {
  for (const OtherTraffic& initial : initial_totals_) {
    OtherTraffic totals = ReadTotals(initial.rack);
    totals.rx_frame_count -= initial.rx_frame_count;
    totals.tx_frame_count -= initial.tx_frame_count;
    if (totals.rx_frame_count > 0 || totals.tx_frame_count > 0) {
      evidence.other_traffic.push_back(totals);
    }
  }
}

OtherTraffic OtherTrafficMonitor::ReadTotals(RackId rack) const {
  OtherTraffic totals{rack};
  // `suvi apply` can add ports, so this includes those that the topology lacks.
  for (size_t port = 0; port < kMaxHostsPerRack; ++port) {
    if (attached_ports_[rack][port]) continue;
    const HostPortCounters& counters = fabric_.states[rack]->counters().host_ports[port];
    totals.rx_frame_count += counters.rx_frames.Get() + counters.port_refused_frames.Get();
    totals.tx_frame_count += counters.tx_frames.Get();
  }
  return totals;
}

}  // namespace suvi
