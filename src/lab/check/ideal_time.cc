#include "lab/check/ideal_time.h"

#include <algorithm>
#include <optional>

namespace suvi {
namespace {

// Returns when the last frame of `flow` has crossed a link of `rate`, from the flow's start.
Duration GetTransferTime(const Flow& flow, Rate rate) {
  const uint64_t last_packet = flow.GetPacketCount() - 1;
  const uint64_t before_last_burst = last_packet - last_packet % flow.burst_packets;
  const uint64_t last_burst_bytes =
      flow.GetFrameBytes() - before_last_burst * (flow.packet_bytes + kFrameHeaderBytes);
  return std::max(rate.GetTransferTime(static_cast<double>(flow.GetFrameBytes())),
                  flow.GetSendOffset(last_packet) +
                      rate.GetTransferTime(static_cast<double>(last_burst_bytes)));
}

}  // namespace

IdealTimeModel::IdealTimeModel(const Evidence& evidence)
    : topology_(evidence.topology),
      links_(topology_.links),
      capacity_increase_(evidence.fabric.capacity_increase),
      host_racks_(ListHostRacks(topology_)),
      paths_(topology_.addresses.rack_count()),
      path_flags_(paths_.size()) {
  for (const FaultRecord& record : evidence.fabric.faults) {
    const Fault& fault = record.fault;
    if (!fault.is_link_fault()) continue;
    TopologyLink& link = links_[FindLink(topology_, fault.target, fault.peer).value()];
    if (fault.action == FaultAction::kSetRate) {
      link.rate = std::max(link.rate, Rate::FromBitsPerSecond(fault.value));
    } else if (fault.action == FaultAction::kSetDelay) {
      link.delay = std::min(link.delay, FromSeconds(fault.value));
    }
  }
  host_rates_.resize(host_racks_.size());
  for (size_t rack = 0; rack < topology_.addresses.rack_count(); ++rack) {
    const TopologySwitch& tor = topology_.switches[rack];
    for (size_t port = 0; const HostIndex host : ListRackHosts(topology_.addresses, rack))
      host_rates_[host] = tor.host_ports[port++].rate;
    double rate_bps = 0;
    for (const uint32_t link : tor.links) rate_bps += links_[link].rate.bits_per_second();
    rack_rates_.push_back(Rate::FromBitsPerSecond(rate_bps));
  }
}

Duration IdealTimeModel::GetSendTime(const Flow& flow) const {
  const RackId source = host_racks_[flow.source];
  const RackId destination = host_racks_[flow.destination];
  const Rate rate = std::min(host_rates_[flow.source], host_rates_[flow.destination]);
  return GetTransferTime(flow, source == destination ? rate
                                                     : std::min({rate, rack_rates_[source],
                                                                 rack_rates_[destination]}));
}

Duration IdealTimeModel::GetHostLinkTime(const Flow& flow) const {
  return GetTransferTime(flow,
                         std::max(std::min(host_rates_[flow.source], host_rates_[flow.destination]),
                                  capacity_increase_.max_raised_host_rate));
}

Duration IdealTimeModel::GetCompletionTime(const Flow& flow) {
  const Path& path = GetPath(host_racks_[flow.source], host_racks_[flow.destination]);
  // In seconds for each byte.
  const double source_cost = 1 / host_rates_[flow.source].bytes_per_second();
  const double destination_cost = 1 / host_rates_[flow.destination].bytes_per_second();
  const double other_cost = path.seconds_per_byte + std::min(source_cost, destination_cost);

  // The whole flow crosses the slower host link, and one frame each other link. A short last frame
  // is delivered only after the full one before it.
  const uint64_t last_packet = flow.GetPacketCount() - 1;
  const auto last_bytes =
      static_cast<double>(flow.GetPayloadBytes(last_packet) + kFrameHeaderBytes);
  double pipeline_s = last_bytes * other_cost;
  if (last_packet > 0 && flow.GetSendOffset(last_packet) == flow.GetSendOffset(last_packet - 1)) {
    const double full_bytes = flow.packet_bytes + double{kFrameHeaderBytes};
    const double lead_s = last_bytes * std::max(source_cost - destination_cost, 0.0);
    pipeline_s = std::max(pipeline_s, full_bytes * other_cost - lead_s);
  }
  const Rate host_rate = std::min(host_rates_[flow.source], host_rates_[flow.destination]);
  const Duration data_time =
      std::max(GetTransferTime(flow, host_rate) + FromSeconds(pipeline_s), GetSendTime(flow));
  const double notice_s =
      kNoticeFrameBytes * (source_cost + path.seconds_per_byte + destination_cost);
  return data_time + FromSeconds(notice_s) + 2 * path.delay;
}

const IdealTimeModel::Path& IdealTimeModel::GetPath(RackId source, RackId destination) {
  std::call_once(path_flags_[source], [&] { paths_[source] = ComputePaths(source); });
  return paths_[source][destination];
}

std::vector<IdealTimeModel::Path> IdealTimeModel::ComputePaths(RackId source) const {
  std::vector<std::optional<Path>> best_paths(topology_.switches.size());
  best_paths[source] = Path();
  // A switch is queued again whenever its path improves.
  std::vector<SwitchId> queue = {source};
  for (size_t head = 0; head < queue.size(); ++head) {
    const SwitchId id = queue[head];
    const Path prefix = best_paths[id].value_or(Path());
    for (size_t port = 0; port < topology_.switches[id].links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology_, id, port);
      const TopologyLink& link = links_[topology_.switches[id].links[port]];
      const Path path{prefix.delay + link.delay,
                      prefix.seconds_per_byte + 1 / link.rate.bytes_per_second()};
      const Path best = best_paths[neighbor].value_or(path);
      if (!best_paths[neighbor] || path.delay < best.delay ||
          path.seconds_per_byte < best.seconds_per_byte) {
        queue.push_back(neighbor);
      }
      best_paths[neighbor] = {std::min(best.delay, path.delay),
                              std::min(best.seconds_per_byte, path.seconds_per_byte)};
    }
  }
  std::vector<Path> paths;
  paths.reserve(paths_.size());
  for (size_t rack = 0; rack < paths_.size(); ++rack) {
    paths.push_back(best_paths[rack].value_or(Path()));
  }
  return paths;
}

}  // namespace suvi
