#include "lab/check/ideal_time.h"

#include <algorithm>

#include "lab/check/fabric_state.h"

namespace suvi {

IdealTimeModel::IdealTimeModel(const Topology& topology)
    : topology_(topology),
      host_racks_(ListHostRacks(topology)),
      paths_(topology.addresses.rack_count()) {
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
  const Path& path = GetPath(host_racks_[flow.source], host_racks_[flow.destination]);
  // After the source's host link, the last packet is stored and forwarded on each further link.
  const double last_payload_bytes = flow.GetPayloadBytes(flow.GetPacketCount() - 1);
  const double seconds_per_byte =
      path.seconds_per_byte + 1 / host_rates_[flow.source].bytes_per_second() +
      1 / host_rates_[flow.destination].bytes_per_second() - 1 / GetRate(flow).bytes_per_second();
  return GetSendTime(flow) + FromSeconds(last_payload_bytes * seconds_per_byte) + 2 * path.delay;
}

Rate IdealTimeModel::GetRate(const Flow& flow) const {
  const RackId source = host_racks_[flow.source];
  const RackId destination = host_racks_[flow.destination];
  const Rate rate = std::min(host_rates_[flow.source], host_rates_[flow.destination]);
  if (source == destination) return rate;
  return std::min({rate, rack_rates_[source], rack_rates_[destination]});
}

const IdealTimeModel::Path& IdealTimeModel::GetPath(RackId source, RackId destination) {
  std::vector<Path>& paths = paths_[source];
  if (paths.empty()) {
    paths.resize(topology_.switches.size());
    // The search offers each switch once, by the wire of a shortest path.
    std::ignore = FabricState(topology_).ComputeDistances(source, [&](WireIndex wire) {
      const Path& prefix = paths[GetSender(topology_, wire)];
      const TopologyLink& link = topology_.links[wire / 2];
      paths[GetReceiver(topology_, wire)] = {
          prefix.delay + link.delay, prefix.seconds_per_byte + 1 / link.rate.bytes_per_second()};
      return true;
    });
    paths.resize(paths_.size());
    paths.shrink_to_fit();
  }
  return paths[destination];
}

}  // namespace suvi
