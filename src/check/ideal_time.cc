#include "check/ideal_time.h"

#include <algorithm>

#include "check/fabric_state.h"
#include "check/host_evidence.h"

namespace suvi {

IdealTimeModel::IdealTimeModel(const Topology& topology)
    : topology_(topology),
      host_racks_(ListHostRacks(topology)),
      path_costs_(topology.addresses.rack_count()) {
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    const TopologySwitch& tor = topology.switches[rack];
    for (const HostPortConfig& port : tor.host_ports) host_rates_.push_back(port.rate);
    double rate_bps = 0;
    for (const uint32_t link : tor.links) rate_bps += topology.links[link].rate.bits_per_second();
    rack_rates_.push_back(Rate::FromBitsPerSecond(rate_bps));
  }
}

Duration IdealTimeModel::GetSendTime(const Flow& flow) const {
  const RackId source = host_racks_[flow.source];
  const RackId destination = host_racks_[flow.destination];
  Rate rate = std::min(host_rates_[flow.source], host_rates_[flow.destination]);
  if (source != destination) rate = std::min({rate, rack_rates_[source], rack_rates_[destination]});

  const uint64_t last_packet = flow.GetPacketCount() - 1;
  const uint64_t before_last_burst = last_packet - last_packet % flow.burst_packets;
  const uint64_t last_burst_bytes =
      flow.GetFrameBytes() - before_last_burst * (flow.packet_bytes + kFrameHeaderBytes);
  return std::max(rate.GetTransferTime(static_cast<double>(flow.GetFrameBytes())),
                  flow.GetSendOffset(last_packet) +
                      rate.GetTransferTime(static_cast<double>(last_burst_bytes)));
}

Duration IdealTimeModel::GetCompletionTime(const Flow& flow) {
  const PathCost& path = GetPathCost(host_racks_[flow.source], host_racks_[flow.destination]);
  const auto frame_bytes = static_cast<double>(flow.GetPayloadBytes(0) + kFrameHeaderBytes);
  const auto notice_bytes = static_cast<double>(kNoticeFrameBytes);
  const Rate destination_rate = host_rates_[flow.destination];
  // Each direction also waits half a batch at its ingress ToR.
  return GetSendTime(flow) + topology_.settings.batch_interval.value() +
         FromSeconds(2 * path.latency_s + (frame_bytes + notice_bytes) * path.seconds_per_byte) +
         destination_rate.GetTransferTime(frame_bytes + notice_bytes) +
         host_rates_[flow.source].GetTransferTime(notice_bytes);
}

const IdealTimeModel::PathCost& IdealTimeModel::GetPathCost(RackId source, RackId destination) {
  std::vector<PathCost>& costs = path_costs_[source];
  if (costs.empty()) {
    const Duration batch_wait = topology_.settings.batch_interval.value() / 2;
    costs.resize(topology_.switches.size());
    // The search offers each switch once, by the wire of a shortest path.
    std::ignore = FabricState(topology_).ComputeDistances(source, [&](WireIndex wire) {
      const TopologyLink& link = topology_.links[wire / 2];
      const PathCost& before = costs[GetSender(topology_, wire)];
      costs[GetReceiver(topology_, wire)] = {
          before.latency_s + static_cast<float>(ToSeconds(link.delay + batch_wait)),
          before.seconds_per_byte + static_cast<float>(1 / link.rate.bytes_per_second())};
      return true;
    });
    costs.resize(path_costs_.size());
    costs.shrink_to_fit();
  }
  return costs[destination];
}

}  // namespace suvi
