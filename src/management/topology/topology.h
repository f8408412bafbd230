// The whole fabric, as tools see it.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "core/config/switch_config.h"

namespace suvi {

struct TopologySwitch {
  [[nodiscard]] size_t port_count() const { return links.size() + host_ports.size(); }

  std::string name;
  Endpoint endpoint;
  std::vector<HostPortConfig> host_ports;
  // Indexes into Topology::links, by PortIndex.
  std::vector<uint32_t> links;
  // Switches of one group (a pod) exchange most of their datagrams, and are placed together.
  uint32_t placement_group = 0;
  // Placement::generation. Only `suvi apply` sets it; no file has it.
  uint32_t move_generation = 0;
};

// At most one link joins two switches.
struct TopologyLink {
  // Returns the link's port at `end`, which is one of `switches`.
  [[nodiscard]] PortIndex GetPort(SwitchId end) const { return ports[end == switches[0] ? 0 : 1]; }

  std::array<SwitchId, 2> switches{};
  std::array<PortIndex, 2> ports{};
  Rate rate;
  Duration delay{};
};

struct TapPort {
  HostIndex host = 0;
  std::string device;
};

// Host ports that belong to one computer.
struct Server {
  std::string name;
  // Indexed by rail. Not empty.
  std::vector<HostIndex> hosts;
};

struct Ipv4Network {
  Ipv4Address address = 0xc6120000;  // 198.18.0.0/15, which RFC 2544 reserves for benchmarks.
  int prefix_length = 15;
};

struct Topology {
  // The file's `generation`, or zero if it has none; see launch/generation.h.
  uint32_t generation = 0;
  // Indexed by SwitchId: the switches with host ports come first, in the file's order.
  std::vector<TopologySwitch> switches;
  std::vector<TopologyLink> links;
  AddressPlan addresses;
  // The `network` of a topology file, which has room for more racks. It is not stored as JSON.
  std::optional<Ipv4Network> file_network;
  Settings settings;
  ClassPlan classes;
  // One for each host port with is_tap.
  std::vector<TapPort> taps;
  // Of the hosts that do not have their default name.
  std::map<HostIndex, std::string> host_names;
  // A host belongs to at most one; see servers.h.
  std::vector<Server> servers;
  // The secrets that authenticate link sessions: none, one, or two during a rotation.
  std::vector<std::filesystem::path> key_files;
  // The same as the topology file has them, which may be relative. They are not stored as JSON.
  std::vector<std::string> key_file_texts;
};

inline constexpr uint16_t kDefaultBasePort = 11000;
inline constexpr MachineAddress kLoopbackAddress = 0x7f000001;
inline constexpr Duration kDefaultLinkDelay = std::chrono::microseconds(100);

// These accept only a network that can hold the hosts' addresses.
Ipv4Network ParseIpv4Network(std::string_view text);
IpPrefix ParseNetwork6(std::string_view text);
std::string FormatIpv4Network(Ipv4Network network);
// Returns the smallest network that holds every rack's subnet.
Ipv4Network GetFabricNetwork(const AddressPlan& addresses);

// To build a topology, call AddSwitch (ToRs first), AddLink, AssignHostAddresses and, for real
// processes, PlaceSwitches. Each throws InputError past a limit of base/ids.h.
SwitchId AddSwitch(Topology& topology, std::string name, size_t host_count = 0, Rate host_rate = {},
                   uint32_t placement_group = 0);
void AddLink(Topology& topology, SwitchId first, SwitchId second, Rate rate, Duration delay);
// Gives each rack a /24, or the largest smaller subnet with which all racks fit in `network`.
void AssignHostAddresses(Topology& topology, Ipv4Network network = {});

// Gives each host port a /64 of `network6`, and each rack a /56 or, if those do not fit, the
// largest smaller subnet. Call it after AssignHostAddresses.
void AssignIpv6Addresses(Topology& topology, IpPrefix network6);

// Returns the largest sum of `link_costs`, indexed like Topology::links, along any minimum-hop path
// between two racks. Throws InputError unless each rack reaches each switch within
// kMaxTopologyHopCount links.
Duration ComputeWorstPathCost(const Topology& topology, std::span<const Duration> link_costs);
// Makes only the checks of ComputeWorstPathCost.
void ValidateConnectivity(const Topology& topology);

// Returns an index into Topology::links.
std::optional<uint32_t> FindLink(const Topology& topology, SwitchId first, SwitchId second);
SwitchId GetNeighbor(const Topology& topology, SwitchId id, PortIndex port);
// Throws InputError if the fabric has no such host.
HostLocation GetHostLocation(const Topology& topology, HostIndex host);
// The default is "host-<index>".
std::string GetHostName(const Topology& topology, HostIndex host);
// Returns each host's rack, indexed by HostIndex.
std::vector<RackId> ListHostRacks(const Topology& topology);
// By HostPortIndex.
std::vector<HostIndex> ListRackHosts(const AddressPlan& addresses, RackId rack);
// Returns the distinct addresses of the switches, in ascending order.
std::vector<MachineAddress> ListMachines(const Topology& topology);
bool IsOnLoopback(const Topology& topology);

}  // namespace suvi
