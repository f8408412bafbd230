#include "lab/check/ideal_time.h"

#include <algorithm>

#include "lab/check/fabric_state.h"

namespace suvi {

IdealTimeModel::IdealTimeModel(const Topology& topology)
    : topology_(topology),
      host_racks_(ListHostRacks(topology)),
      latencies_(topology.addresses.rack_count()) {
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    const TopologySwitch& tor = topology.switches[rack];
    for (const HostPortConfig& port : tor.host_ports) host_rates_.push_back(port.rate);
    double rate_bps = 0;
    for (const uint32_t link : tor.links) rate_bps += topology.links[link].rate.bits_per_second();
    rack_rates_.push_back(Rate::FromBitsPerSecond(rate_bps));
  }
}

Duration IdealTimeModel::GetSendTime(const Flow& flow) const {
  const Rate rate = GetRate(flow);
  const uint64_t last_packet = flow.GetPacketCount() - 1;
  const uint64_t before_last_burst = last_packet - last_packet % flow.burst_packets;
  const uint64_t last_burst_bytes =
      flow.GetFrameBytes() - before_last_burst * (flow.packet_bytes + kFrameHeaderBytes);
  return std::max(rate.GetTransferTime(static_cast<double>(flow.GetFrameBytes())),
                  flow.GetSendOffset(last_packet) +
                      rate.GetTransferTime(static_cast<double>(last_burst_bytes)));
}

Duration IdealTimeModel::GetCompletionTime(const Flow& flow) {
  // An idle emulated link passes two batch intervals of bytes at once, and charges for a frame only
  // after it has passed, so no link adds the last frame's serialization.
  const Duration batch_interval = topology_.settings.batch_interval.value();
  const uint64_t last_packet = flow.GetPacketCount() - 1;
  const size_t last_frame_bytes = flow.GetPayloadBytes(last_packet) + kFrameHeaderBytes;
  const Duration last_send =
      std::max(GetSendTime(flow) - 2 * batch_interval -
                   GetRate(flow).GetTransferTime(static_cast<double>(last_frame_bytes)),
               flow.GetSendOffset(last_packet));
  // The notice waits one batch at the destination's ToR.
  return last_send + batch_interval +
         2 * GetLatency(host_racks_[flow.source], host_racks_[flow.destination]);
}

Rate IdealTimeModel::GetRate(const Flow& flow) const {
  const RackId source = host_racks_[flow.source];
  const RackId destination = host_racks_[flow.destination];
  const Rate rate = std::min(host_rates_[flow.source], host_rates_[flow.destination]);
  if (source == destination) return rate;
  return std::min({rate, rack_rates_[source], rack_rates_[destination]});
}

Duration IdealTimeModel::GetLatency(RackId source, RackId destination) {
  std::vector<Duration>& latencies = latencies_[source];
  if (latencies.empty()) {
    const Duration batch_interval = topology_.settings.batch_interval.value();
    latencies.resize(topology_.switches.size());
    // The search offers each switch once, by the wire of a shortest path. A datagram wakes an idle
    // switch, which forwards it in the first batch after the link's delay.
    std::ignore = FabricState(topology_).ComputeDistances(source, [&](WireIndex wire) {
      latencies[GetReceiver(topology_, wire)] =
          latencies[GetSender(topology_, wire)] +
          std::max(topology_.links[wire / 2].delay + batch_interval / 2, batch_interval);
      return true;
    });
    latencies.resize(latencies_.size());
    latencies.shrink_to_fit();
  }
  return latencies[destination];
}

}  // namespace suvi
