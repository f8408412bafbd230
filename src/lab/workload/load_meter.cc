#include "lab/workload/load_meter.h"

#include <map>

namespace suvi {
namespace {

// The fabric carries IP packets behind its own record header.
constexpr double kFabricPacketBytes = kPacketHeaderBytes + 36;
// Acknowledgments, probes and datagram headers.
constexpr double kFabricOverheadFactor = 1.02;

}  // namespace

Rate GetHostLinkRate(const Topology& topology, HostIndex host) {
  const HostLocation location = GetHostLocation(topology, host);
  return topology.switches[location.rack].host_ports[location.port].rate;
}

LoadMeter::LoadMeter(const Topology& topology) {
  const size_t host_count = topology.addresses.host_count();
  const size_t rack_count = topology.addresses.rack_count();
  bytes_per_second_.resize(host_count + rack_count);
  std::map<uint32_t, uint32_t> pod_resources;
  const auto get_pod_resource = [&](SwitchId id) {
    const auto entry =
        pod_resources.emplace(topology.switches[id].placement_group, bytes_per_second_.size());
    if (entry.second) bytes_per_second_.push_back(0);
    return entry.first->second;
  };
  for (HostIndex host = 0; host < host_count; ++host) {
    const RackId rack = GetHostLocation(topology, host).rack;
    bytes_per_second_[host] = GetHostLinkRate(topology, host).bytes_per_second();
    host_paths_.push_back({host, static_cast<uint32_t>(host_count + rack), get_pod_resource(rack)});
  }
  for (const TopologyLink& link : topology.links) {
    const bool leaves_pod =
        get_pod_resource(link.switches[0]) != get_pod_resource(link.switches[1]);
    for (const SwitchId id : link.switches) {
      if (id < rack_count) bytes_per_second_[host_count + id] += link.rate.bytes_per_second();
      if (leaves_pod) bytes_per_second_[get_pod_resource(id)] += link.rate.bytes_per_second();
    }
  }
  seconds_.resize(2 * bytes_per_second_.size());
}

template <typename Visitor>
void LoadMeter::VisitResources(HostIndex source, HostIndex destination, double payload_bytes,
                               double packet_count, Visitor visit) const {
  const double frame_bytes = payload_bytes + packet_count * kFrameHeaderBytes;
  const double fabric_bytes =
      (payload_bytes + packet_count * kFabricPacketBytes) * kFabricOverheadFactor;
  for (size_t tier = 0; tier < kTierCount; ++tier) {
    const size_t outbound = host_paths_[source][tier];
    const size_t inbound = host_paths_[destination][tier];
    if (outbound == inbound) return;
    const double byte_count = tier == 0 ? frame_bytes : fabric_bytes;
    visit(2 * outbound, byte_count / bytes_per_second_[outbound]);
    visit(2 * inbound + 1, byte_count / bytes_per_second_[inbound]);
  }
}

void LoadMeter::AddPackets(HostIndex source, HostIndex destination, double payload_bytes,
                           double packet_count) {
  VisitResources(source, destination, payload_bytes, packet_count, [&](size_t index, double time) {
    seconds_[index] += time;
    busy_seconds_ = std::max(busy_seconds_, seconds_[index]);
  });
}

void LoadMeter::AddFlow(const Flow& flow) {
  AddPackets(flow.source, flow.destination, static_cast<double>(flow.size_bytes),
             static_cast<double>(flow.GetPacketCount()));
  AddPackets(flow.destination, flow.source, kNoticeFrameBytes - kFrameHeaderBytes, 1);
}

void LoadMeter::AddPayload(const Flow& flow, double payload_bytes) {
  AddPackets(flow.source, flow.destination, payload_bytes, payload_bytes / flow.packet_bytes);
}

double LoadMeter::GetHeadroom(const LoadMeter& extra, double limit_seconds) const {
  double factor = std::numeric_limits<double>::infinity();
  for (size_t index = 0; index < seconds_.size(); ++index) {
    if (extra.seconds_[index] > 0) {
      factor = std::min(factor, (limit_seconds - seconds_[index]) / extra.seconds_[index]);
    }
  }
  return factor;
}

double LoadMeter::GetPayloadHeadroom(const Flow& flow, double limit_seconds) const {
  double payload_bytes = std::numeric_limits<double>::infinity();
  VisitResources(flow.source, flow.destination, 1, 1.0 / flow.packet_bytes,
                 [&](size_t index, double time_per_byte) {
                   payload_bytes =
                       std::min(payload_bytes, (limit_seconds - seconds_[index]) / time_per_byte);
                 });
  return payload_bytes;
}

}  // namespace suvi
