#include "management/topology/clos.h"

#include <cmath>

#include "core/config/values.h"
#include "management/topology/placement.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

void CheckCount(std::string_view expression, uint64_t count, uint64_t minimum, uint64_t maximum) {
  if (count >= minimum && count <= maximum) return;
  throw InputError(
      fmt::format("{} is {}, but must be from {} to {}", expression, count, minimum, maximum));
}

void ValidateShape(const ClosShape& shape) {
  CheckCount("pods (the links of a spine)", shape.pods, 1, kMaxLinksPerSwitch);
  CheckCount("tors_per_pod", shape.tors_per_pod, 1, kMaxLinksPerSwitch);
  CheckCount("aggs_per_pod", shape.aggs_per_pod, 1, kMaxLinksPerSwitch);
  CheckCount("spines_per_plane", shape.spines_per_plane, shape.pods > 1 ? 1 : 0,
             kMaxLinksPerSwitch);
  CheckCount("hosts_per_rack", shape.hosts_per_rack, 1, kMaxHostsPerRack);
  CheckCount("tors_per_pod + spines_per_plane (the links of an aggregation switch)",
             shape.tors_per_pod + shape.spines_per_plane, 1, kMaxLinksPerSwitch);
  CheckCount("the switch count",
             shape.pods * (shape.tors_per_pod + shape.aggs_per_pod) +
                 shape.aggs_per_pod * shape.spines_per_plane,
             1, kMaxSwitchCount);
  CheckCount("rails", shape.rails, 1, kMaxRailCount);
  if (shape.tors_per_pod % shape.rails != 0) {
    throw InputError(fmt::format("tors_per_pod is {}, but must be a multiple of rails, which is {}",
                                 shape.tors_per_pod, shape.rails));
  }
}

void AddClosSwitches(Topology& topology, const ClosShape& shape) {
  for (uint32_t pod = 0; pod < shape.pods; ++pod) {
    for (uint32_t index = 0; index < shape.tors_per_pod; ++index) {
      AddSwitch(topology, fmt::format("tor-{}-{}", pod, index), shape.hosts_per_rack,
                shape.host_link_rate.value_or(shape.link_rate), pod);
    }
  }
  for (uint32_t pod = 0; pod < shape.pods; ++pod) {
    for (uint32_t plane = 0; plane < shape.aggs_per_pod; ++plane) {
      AddSwitch(topology, fmt::format("agg-{}-{}", pod, plane), 0, {}, pod);
    }
  }
  uint32_t group = shape.pods;
  for (uint32_t plane = 0; plane < shape.aggs_per_pod; ++plane) {
    for (uint32_t index = 0; index < shape.spines_per_plane; ++index) {
      AddSwitch(topology, fmt::format("spine-{}-{}", plane, index), 0, {}, group++);
    }
  }
}

void AddClosLinks(Topology& topology, const ClosShape& shape) {
  const uint32_t first_agg = shape.pods * shape.tors_per_pod;
  const uint32_t first_spine = first_agg + shape.pods * shape.aggs_per_pod;
  for (uint32_t tor = 0; tor < first_agg; ++tor) {
    const uint32_t pod = tor / shape.tors_per_pod;
    for (uint32_t plane = 0; plane < shape.aggs_per_pod; ++plane) {
      AddLink(topology, tor, first_agg + pod * shape.aggs_per_pod + plane, shape.link_rate,
              shape.link_delay);
    }
  }
  for (uint32_t agg = first_agg; agg < first_spine; ++agg) {
    const uint32_t plane = (agg - first_agg) % shape.aggs_per_pod;
    for (uint32_t index = 0; index < shape.spines_per_plane; ++index) {
      AddLink(topology, agg, first_spine + plane * shape.spines_per_plane + index,
              GetSpineLinkRate(shape), shape.link_delay);
    }
  }
}

void AddClosServers(Topology& topology, const ClosShape& shape) {
  const std::vector<HostIndex>& first_hosts = topology.addresses.first_hosts;
  for (size_t first_tor = 0; first_tor < topology.addresses.rack_count();
       first_tor += shape.rails) {
    for (uint32_t port = 0; port < shape.hosts_per_rack; ++port) {
      Server server{.name = fmt::format("server-{}", topology.servers.size())};
      for (uint32_t rail = 0; rail < shape.rails; ++rail) {
        server.hosts.push_back(first_hosts[first_tor + rail] + port);
      }
      topology.servers.push_back(std::move(server));
    }
  }
}

}  // namespace

ClosShape GetPreset(std::string_view name) {
  const std::string preset = NormalizeName(name);
  if (preset == "small") return {4, 4, 4, 2, 4, Rate::FromBitsPerSecond(100e6)};
  if (preset == "medium") return {8, 8, 4, 4, 4, Rate::FromBitsPerSecond(50e6)};
  if (preset == "reference") return {32, 16, 8, 8, 8, Rate::FromBitsPerSecond(5e6)};
  if (preset == "large") return {64, 32, 16, 16, 16, Rate::FromBitsPerSecond(600e3)};
  throw InputError(
      fmt::format("unknown preset {}; expected small, medium, reference or large", Quote(name)));
}

Rate GetSpineLinkRate(const ClosShape& shape) {
  const double downlink_capacity = shape.link_rate.bits_per_second() * shape.tors_per_pod;
  return shape.spine_link_rate.value_or(
      Rate::FromBitsPerSecond(std::ceil(downlink_capacity / std::max(shape.spines_per_plane, 1U))));
}

Topology BuildClos(const ClosShape& shape, Ipv4Network network) {
  ValidateShape(shape);
  Topology topology;
  AddClosSwitches(topology, shape);
  AssignHostAddresses(topology, network);
  AddClosLinks(topology, shape);
  if (shape.rails > 1) AddClosServers(topology, shape);
  PlaceSwitches(topology, std::array{kLoopbackAddress});
  return topology;
}

}  // namespace suvi
