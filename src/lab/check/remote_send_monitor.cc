#include "lab/check/remote_send_monitor.h"

#include <utility>

namespace suvi {

RemoteSendMonitor::RemoteSendMonitor(const WatchedFabric& fabric) : fabric_(fabric) {
  for (const WireIndex wire : fabric.wires) {
    if (!fabric.states[GetReceiver(fabric.topology, wire)]) wires_.push_back({wire});
  }
}

void RemoteSendMonitor::Poll() {
  const Duration max_gap = GetMaxSendGap(fabric_.probe_period());
  for (auto& [wire, polled_packet_count, sends] : wires_) {
    const uint64_t packet_count = fabric_.GetCounters(wire).tx_data_packets.Get();
    if (std::exchange(polled_packet_count, packet_count) == packet_count) continue;
    sends.resize(fabric_.topology.addresses.rack_count(), {-kOpenEnd, -kOpenEnd});
    for (size_t rack = 0; rack < sends.size(); ++rack) {
      const Duration time = fabric_.GetLastSend(wire, rack);
      if (time < Duration::zero()) continue;
      if (time - sends[rack].end > max_gap)
        CloseSends(wire, rack, std::exchange(sends[rack], {time}));
      sends[rack].end = time;
    }
  }
}

void RemoteSendMonitor::Finish(FabricEvidence& evidence) {
  Poll();
  for (const WatchedWire& entry : wires_) {
    for (size_t rack = 0; rack < entry.sends.size(); ++rack)
      CloseSends(entry.wire, rack, entry.sends[rack]);
  }
  evidence.remote_sends = std::move(records_);
  for (const auto& [key, sends] : sparse_records_) evidence.sparse_remote_sends.push_back(sends);
}

void RemoteSendMonitor::CloseSends(WireIndex wire, RackId rack, Interval sends) {
  if (sends.end - sends.begin > GetMaxSendGap(fabric_.probe_period())) {
    records_.push_back({wire, rack, sends.begin, sends.end});
  } else if (sends.end >= Duration::zero()) {
    sparse_records_.try_emplace({wire, rack}, RemoteSends{wire, rack, sends.begin})
        .first->second.end = sends.end;
  }
}

}  // namespace suvi
