#include "lab/workload/workload_builder.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <numeric>

#include "base/errors.h"
#include "lab/workload/flow_file.h"

namespace suvi {
namespace {

// `hosts` are sorted by their key.
template <typename KeyFunction>
size_t GetLargestGroupSize(std::span<const HostIndex> hosts, KeyFunction get_key) {
  size_t largest = 0;
  for (size_t first = 0, index = 0; index < hosts.size(); ++index) {
    if (get_key(hosts[index]) != get_key(hosts[first])) first = index;
    largest = std::max(largest, index + 1 - first);
  }
  return largest;
}

}  // namespace

WorkloadBuilder::WorkloadBuilder(const Topology& fabric_topology,
                                 const WorkloadOptions& workload_options)
    : topology(fabric_topology),
      options(workload_options),
      idle_meter(topology),
      random(options.seed),
      duration(options.duration),
      load(options.load),
      host_racks_(ListHostRacks(topology)),
      packet_bytes_(options.packet_bytes.value_or(
          std::min<size_t>(kDefaultPacketBytes, topology.settings.host_mtu - kPacketHeaderBytes))) {
  if (host_count() < 2) throw InputError("a workload needs a topology with at least 2 hosts");
  client_hosts = ListHosts();
}

std::vector<HostIndex> WorkloadBuilder::ListHosts() const {
  std::vector<HostIndex> hosts(host_count());
  std::iota(hosts.begin(), hosts.end(), 0);
  return hosts;
}

double WorkloadBuilder::GetPayloadRate(HostIndex host) const {
  return GetHostLinkRate(topology, host).bytes_per_second() * packet_bytes_ /
         static_cast<double>(packet_bytes_ + kFrameHeaderBytes);
}

Flow WorkloadBuilder::MakeFlow(HostIndex source, HostIndex destination) const {
  return {.source = source,
          .destination = destination,
          .packet_bytes = packet_bytes_,
          .dscp = options.dscp.value_or(default_dscp_)};
}

std::vector<Flow> WorkloadBuilder::DrawPermutation(std::vector<HostIndex> hosts) {
  // No flow may stay in its group, which is possible if no group has over half of the hosts.
  std::vector<size_t> rack_sizes(topology.addresses.rack_count());
  for (const HostIndex host : hosts) ++rack_sizes[GetRack(host)];
  const bool can_leave_rack = 2 * std::ranges::max(rack_sizes) <= hosts.size();
  const auto get_group = [&](HostIndex host) -> uint32_t {
    if (options.is_inter_pod) return GetPod(host);
    return can_leave_rack ? GetRack(host) : host;
  };
  if (!std::ranges::is_sorted(hosts, {}, get_group)) std::ranges::stable_sort(hosts, {}, get_group);
  const size_t largest_size = GetLargestGroupSize(hosts, get_group);
  if (2 * largest_size > hosts.size()) {
    throw InputError(fmt::format("--inter-pod is impossible: one pod has {} of the {} hosts",
                                 largest_size, hosts.size()));
  }

  // A rotation by the largest group is one such permutation; random swaps then mix it.
  struct End {
    HostIndex host;
    uint32_t group;
  };
  std::vector<End> sources;
  sources.reserve(hosts.size());
  for (const HostIndex host : hosts) sources.push_back({host, get_group(host)});
  std::vector<End> destinations = sources;
  std::rotate(destinations.begin(), destinations.begin() + static_cast<ptrdiff_t>(largest_size),
              destinations.end());
  constexpr size_t kSwapsPerHost = 8;
  for (size_t round = 0; round < kSwapsPerHost; ++round) {
    for (size_t first = 0; first < hosts.size(); ++first) {
      const size_t second = random.DrawBelow(hosts.size());
      if (sources[first].group != destinations[second].group &&
          sources[second].group != destinations[first].group) {
        std::swap(destinations[first], destinations[second]);
      }
    }
  }
  std::vector<Flow> pattern;
  pattern.reserve(hosts.size());
  for (size_t index = 0; index < hosts.size(); ++index) {
    pattern.push_back(MakeFlow(hosts[index], destinations[index].host));
  }
  return pattern;
}

LoadMeter WorkloadBuilder::MeasurePattern(std::span<const Flow> pattern) const {
  LoadMeter meter = idle_meter;
  for (const Flow& flow : pattern) meter.AddPayload(flow, 1);
  return meter;
}

std::optional<double> WorkloadBuilder::FitFlowSize(std::span<const Flow> pattern,
                                                   double fluid_bytes) const {
  constexpr double kTolerance = 1.01;
  // From this many packets on, the overhead of a flow is within the tolerance.
  constexpr double kMaxFittedPacketCount = 1000;
  if (fluid_bytes >= kMaxFittedPacketCount * packet_bytes_) return fluid_bytes;
  const double limit_seconds = fluid_bytes * MeasurePattern(pattern).busy_seconds();
  const auto measure_seconds = [&](uint64_t size_bytes) {
    LoadMeter meter = idle_meter;
    for (Flow flow : pattern) {
      flow.size_bytes = size_bytes;
      meter.AddFlow(flow);
    }
    return meter.busy_seconds();
  };
  const auto max_size = static_cast<uint64_t>(std::max(fluid_bytes, 1.0));
  if (measure_seconds(max_size) <= kTolerance * limit_seconds) return fluid_bytes;
  uint64_t size = 0;
  for (uint64_t step = std::bit_floor(max_size); step > 0; step /= 2) {
    if (measure_seconds(size + step) <= limit_seconds) size += step;
  }
  return size == 0 ? std::nullopt : std::optional(static_cast<double>(size));
}

FlowIndex WorkloadBuilder::AddFlow(Flow flow, double size_bytes,
                                   std::span<const Dependency> after) {
  flow.size_bytes = static_cast<uint64_t>(std::clamp(size_bytes, 1.0, 1e18));
  if (flow.rate_bps != 0) flow.rate_bps = std::max(std::round(flow.rate_bps), 1.0);
  ValidateFlow(flow, &topology);
  return flows.AddFlow(flow, after);
}

void WorkloadBuilder::CheckFlowCount(double flow_count) {
  if (flow_count > kMaxFlowCount) {
    throw InputError(fmt::format("the workload would have about {:.3g} flows; the limit is {}",
                                 flow_count, kMaxFlowCount));
  }
}

}  // namespace suvi
