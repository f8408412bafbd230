#include "management/topology/resolve.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include "core/config/settings_table.h"
#include "core/routing/configured_graph.h"
#include "core/wire/run.h"
#include "management/topology/switch_labels.h"

namespace suvi {
namespace {

// A busy port (one end of a link, or a host port) costs 10 to 20 us of CPU in each batch, so the
// batch interval grows with the ports that share a core. The probe period follows it, and keeps the
// dead interval above the scheduling stalls at that density. `auto` interpolates between these
// points and scales the last one proportionally; journal/auto-intervals.md has the reasons.
struct IntervalPoint {
  double ports_per_core;
  double batch_seconds;
  double probe_seconds;
};
constexpr auto kIntervalPoints = std::to_array<IntervalPoint>({
    {0, 50e-6, 5e-3},
    {2, 50e-6, 5e-3},
    {8, 500e-6, 5e-3},    // The small preset on 32 cores.
    {32, 2e-3, 10e-3},    // medium
    {512, 25e-3, 50e-3},  // reference
});
// For the batch interval, a link to another machine counts as this many ports. Its datagram costs 4
// to 5 times the CPU time of a local one, and the slowest of many virtual machines gets only half
// of its cores.
constexpr double kPortsPerRemoteLink = 9;
// Further cores do not let a machine's network carry more datagrams.
constexpr double kMaxNetworkCores = 4;
// Tunnels between virtual machines stall for up to about 20 ms.
constexpr double kMinRemoteProbeSeconds = 10e-3;
// A datagram of kProbeDatagramSize bytes each period takes at most this share of the slowest link.
constexpr double kMaxProbeLinkShare = 0.02;
constexpr double kProbeDatagramSize = 60;
constexpr double kMaxAutoProbeSeconds = 30;

IntervalPoint InterpolateIntervals(double ports_per_core) {
  for (size_t index = 1; index < kIntervalPoints.size(); ++index) {
    const IntervalPoint& low = kIntervalPoints[index - 1];
    const IntervalPoint& high = kIntervalPoints[index];
    if (ports_per_core > high.ports_per_core) continue;
    const double weight =
        (ports_per_core - low.ports_per_core) / (high.ports_per_core - low.ports_per_core);
    return {ports_per_core, std::lerp(low.batch_seconds, high.batch_seconds, weight),
            std::lerp(low.probe_seconds, high.probe_seconds, weight)};
  }
  const IntervalPoint& last = kIntervalPoints.back();
  const double scale = ports_per_core / last.ports_per_core;
  return {ports_per_core, last.batch_seconds * scale, last.probe_seconds * scale};
}

Duration RoundToTwoDigits(double seconds) {
  const double step = std::pow(10, std::floor(std::log10(seconds)) - 1);
  return FromSeconds(std::round(seconds / step) * step);
}

// All loopback addresses belong to one machine.
MachineAddress GetMachine(const TopologySwitch& entry) {
  return IsLoopback(entry.endpoint.address) ? kLoopbackAddress : entry.endpoint.address;
}

bool IsDistributed(const Topology& topology) {
  return std::ranges::adjacent_find(topology.switches, std::not_equal_to(), GetMachine) !=
         topology.switches.end();
}

// A link to another machine counts as `remote_link_weight` ports.
double CountPortsOfBusiestMachine(const Topology& topology, double remote_link_weight) {
  std::map<MachineAddress, double> port_counts;
  double largest_count = 0;
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    const TopologySwitch& entry = topology.switches[id];
    double& count = port_counts[GetMachine(entry)];
    count += static_cast<double>(entry.host_ports.size());
    for (size_t port = 0; port < entry.links.size(); ++port) {
      const TopologySwitch& neighbor = topology.switches[GetNeighbor(topology, id, port)];
      count += GetMachine(neighbor) == GetMachine(entry) ? 1 : remote_link_weight;
    }
    largest_count = std::max(largest_count, count);
  }
  return largest_count;
}

// Returns the plane of each switch, in the order of the planes' first switches. ToRs have -1.
std::vector<int> ComputePlanes(const Topology& topology) {
  const size_t rack_count = topology.addresses.rack_count();
  std::vector<int> planes(topology.switches.size(), -1);
  int plane_count = 0;
  for (size_t first_id = rack_count; first_id < planes.size(); ++first_id) {
    if (planes[first_id] >= 0) continue;
    planes[first_id] = plane_count++;
    std::vector<size_t> members{first_id};
    for (size_t index = 0; index < members.size(); ++index) {
      const size_t id = members[index];
      for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
        const SwitchId neighbor = GetNeighbor(topology, id, port);
        if (neighbor < rack_count || planes[neighbor] >= 0) continue;
        planes[neighbor] = planes[id];
        members.push_back(neighbor);
      }
    }
  }
  return planes;
}

Duration ComputeRecordRoundTrip(const Topology& topology, size_t record_size) {
  const Duration batch_interval = topology.settings.batch_interval.value();
  std::vector<Duration> link_costs;
  link_costs.reserve(topology.links.size());
  for (const TopologyLink& link : topology.links) {
    link_costs.push_back(link.delay + batch_interval / 2 + link.rate.GetTransferTime(record_size));
  }
  // A fabric of one rack has no path, but its timers still need a positive scale.
  return std::max<Duration>({2 * ComputeWorstPathCost(topology, link_costs), batch_interval,
                             std::chrono::microseconds(1)});
}

void AssignTiers(const Topology& topology, std::vector<SwitchConfig>& configs) {
  const std::vector<int> tiers = ComputeTiers(topology);
  const int top_tier = std::ranges::max(tiers);
  for (SwitchConfig& config : configs) {
    config.tier = tiers[config.id];
    config.top_tier = top_tier;
    for (PortConfig& port : config.ports) {
      port.is_uplink = tiers[port.neighbor] > config.tier;
      port.is_downlink = tiers[port.neighbor] < config.tier;
    }
  }
}

// Adjacent planes share a group, because AssignCpus puts the spines of distant ones on one core.
void AssignSendGroups(const Topology& topology, std::vector<SwitchConfig>& configs) {
  const int group_count = ResolveSendGroupCount(topology);
  if (group_count == 1) return;
  const std::vector<int> planes = ComputePlanes(topology);
  const int plane_count = std::ranges::max(planes) + 1;
  for (SwitchConfig& config : configs) {
    config.send_group_count = group_count;
    for (PortConfig& port : config.ports) {
      const int plane = std::max({planes[config.id], planes[port.neighbor], 0});
      port.send_group = plane * group_count / plane_count;
    }
  }
}

void AssignPlacements(const Topology& topology, std::vector<SwitchConfig>& configs) {
  std::vector<MachineAddress> rack_machines;
  std::vector<SwitchMove> moves;
  for (const SwitchConfig& config : configs) {
    if (config.is_tor()) rack_machines.push_back(config.endpoint.address);
    if (const uint32_t generation = topology.switches[config.id].move_generation)
      moves.push_back({config.label, {generation, config.endpoint.address}});
  }
  for (SwitchConfig& config : configs) {
    if (config.is_tor()) config.rack_machines = rack_machines;
    config.moves = moves;
  }
}

SwitchConfig BuildSwitchConfig(const Topology& topology, const SwitchLabels& labels, SwitchId id,
                               const FabricKey& key, Duration round_trip) {
  const TopologySwitch& entry = topology.switches.at(id);
  SwitchConfig config;
  config.id = id;
  config.label = labels.GetLabel(id);
  config.name = entry.name;
  config.endpoint = entry.endpoint;
  config.host_ports = entry.host_ports;
  config.addresses = topology.addresses;
  // Only ToRs read addresses, so a change of prefixes touches no other switch.
  if (!config.is_tor()) {
    config.addresses.prefixes = config.addresses.sources = {};
    config.addresses.host_indexes = {};
    config.addresses.network6 = {};
    config.addresses.rack_prefix_length6 = AddressPlan().rack_prefix_length6;
  }
  config.settings = topology.settings;
  config.classes = topology.classes;
  config.round_trip = round_trip;
  config.key = key;
  for (const uint32_t index : entry.links) {
    const TopologyLink& link = topology.links[index];
    const size_t far_end = link.switches[0] == id ? 1 : 0;
    const SwitchId neighbor = link.switches[far_end];
    config.ports.push_back({.neighbor = neighbor,
                            .neighbor_label = labels.GetLabel(neighbor),
                            .neighbor_port = link.ports[far_end],
                            .neighbor_endpoint = topology.switches[neighbor].endpoint,
                            .rate = link.rate,
                            .delay = link.delay,
                            .neighbor_name = topology.switches[neighbor].name});
  }
  return config;
}

}  // namespace

Settings ResolveIntervals(const Topology& topology, double cores_per_machine) {
  const auto get_point = [&](double remote_link_weight) {
    return InterpolateIntervals(CountPortsOfBusiestMachine(topology, remote_link_weight) /
                                cores_per_machine);
  };
  const double weight = kPortsPerRemoteLink * std::max(cores_per_machine / kMaxNetworkCores, 1.0);
  const Duration auto_interval = RoundToTwoDigits(get_point(weight).batch_seconds);
  double probe_seconds = get_point(1).probe_seconds;
  if (IsDistributed(topology)) {
    probe_seconds = std::max({probe_seconds, kMinRemoteProbeSeconds, ToSeconds(2 * auto_interval)});
  }
  for (const TopologyLink& link : topology.links) {
    probe_seconds = std::max(
        probe_seconds, kProbeDatagramSize / (kMaxProbeLinkShare * link.rate.bytes_per_second()));
    // A dead switch's last probe and the withdrawal that follows cross three links in all, within
    // the five periods that the dead interval leaves of the failover promise.
    probe_seconds = std::max(probe_seconds, ToSeconds(link.delay));
  }

  Settings settings = topology.settings;
  const Duration auto_period = RoundToTwoDigits(std::min(probe_seconds, kMaxAutoProbeSeconds));
  if (!settings.probe_period) {
    settings.probe_period =
        std::max(auto_period, 2 * settings.batch_interval.value_or(Duration::zero()));
  }
  if (!settings.max_probe_period) settings.max_probe_period = auto_period;
  if (!settings.batch_interval) {
    settings.batch_interval = std::min(auto_interval, *settings.probe_period / 2);
  }
  ValidateSettings(settings);
  return settings;
}

Settings ResolveSettings(const Topology& topology, double core_count) {
  Settings settings = ResolveIntervals(
      topology, ListMachines(topology).size() > 1 ? kAssumedCoresPerMachine : core_count);
  if (!settings.underlay_mtu && IsOnLoopback(topology)) settings.underlay_mtu = kLoopbackMtu;
  return settings;
}

Duration ComputeRoundTrip(const Topology& topology) {
  return ComputeRecordRoundTrip(topology, topology.settings.host_mtu);
}

std::vector<int> ComputeTiers(const Topology& topology) {
  std::vector<int> tiers(topology.switches.size());
  std::vector<SwitchId> order(topology.addresses.rack_count());
  std::iota(order.begin(), order.end(), 0);
  for (size_t index = 0; index < order.size(); ++index) {
    const SwitchId id = order[index];
    for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology, id, port);
      if (neighbor < topology.addresses.rack_count() || tiers[neighbor] != 0) continue;
      tiers[neighbor] = tiers[id] + 1;
      order.push_back(neighbor);
    }
  }
  return tiers;
}

int ComputeTopTier(const Topology& topology) { return std::ranges::max(ComputeTiers(topology)); }

int ResolveSendGroupCount(const Topology& topology) {
  const int plane_count = std::ranges::max(ComputePlanes(topology)) + 1;
  // The phases of different machines are unrelated, so a packet would wait at each hop.
  if (plane_count < 2 || IsDistributed(topology)) return 1;
  return static_cast<int>(
      std::bit_floor(std::min<uint32_t>(topology.settings.send_groups, plane_count)));
}

uint32_t ResolveMaxRunPacketCount(const Topology& topology) {
  // As long as the piece of an elephant.
  constexpr Duration kMaxTransferTime = std::chrono::microseconds(50);
  double size = kMaxRunSize;
  for (const TopologyLink& link : topology.links) {
    size = std::min(size, link.rate.GetBytesIn(kMaxTransferTime));
  }
  for (const TopologySwitch& node : topology.switches) {
    for (const auto& port : node.host_ports) {
      size = std::min(size, port.rate.GetBytesIn(kMaxTransferTime));
    }
  }
  const uint32_t mtu = topology.settings.host_mtu;
  return std::clamp<uint32_t>(
      topology.settings.max_run_packets.value_or(static_cast<uint32_t>(size) / mtu), 1,
      kMaxRunSize / mtu);
}

std::vector<SwitchConfig> MakeSwitchConfigs(const Topology& topology, const FabricKey& key,
                                            const FabricKey& second_key) {
  const Duration round_trip = ComputeRoundTrip(topology);
  const Duration probe_round_trip = ComputeRecordRoundTrip(topology, /*record_size=*/0);
  const std::vector unit_costs(topology.links.size(), Duration(1));
  const auto diameter = static_cast<int>(ComputeWorstPathCost(topology, unit_costs).count());
  const uint32_t max_run_packet_count = ResolveMaxRunPacketCount(topology);
  const SwitchLabels labels(topology);
  const std::vector<uint32_t> rack_list_hashes = HashRackLists(topology);
  std::vector<SwitchConfig> configs;
  configs.reserve(topology.switches.size());
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    configs.push_back(BuildSwitchConfig(topology, labels, id, key, round_trip));
    configs.back().second_key = second_key;
    configs.back().probe_round_trip = probe_round_trip;
    configs.back().diameter = diameter;
    if (configs.back().is_tor()) configs.back().max_run_packet_count = max_run_packet_count;
    configs.back().rack_list_hashes = rack_list_hashes;
  }
  const auto graph = std::make_shared<const ConfiguredGraph>(configs);
  for (SwitchConfig& config : configs) config.graph = graph;
  AssignTiers(topology, configs);
  AssignSendGroups(topology, configs);
  AssignPlacements(topology, configs);
  return configs;
}

}  // namespace suvi
