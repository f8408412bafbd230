// Everything that one switch knows when it starts.
#pragma once

#include <netinet/in.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/random.h"
#include "base/topology_revision.h"
#include "base/units.h"
#include "core/config/address_plan.h"
#include "core/config/class_plan.h"
#include "core/config/settings.h"

namespace suvi {

class ConfiguredGraph;

struct Endpoint {
  bool operator==(const Endpoint&) const = default;

  MachineAddress address = 0;
  uint16_t port = 0;
};

struct PortConfig {
  SwitchId neighbor = 0;
  SwitchLabel neighbor_label = 0;
  // The index of this link among the neighbor's ports, if the neighbor has the same topology.
  PortIndex neighbor_port = 0;
  Endpoint neighbor_endpoint;
  Rate rate;
  Duration delay{};
  std::string neighbor_name;
  // The neighbor is in a higher tier, or in a lower one.
  bool is_uplink = false;
  bool is_downlink = false;
  // That of the link's end which is no ToR, or 0 if both are.
  int send_group = 0;
};

struct HostPortConfig {
  Rate rate;
  // The topology file gives the port a TAP device.
  bool is_tap = false;
};

// A loss of the carrier evicts Linux's ARP entries. It then sends one request in each
// retrans_time_ms, by default 1 s, which its timer wheel rounds up by at most 80 ms.
inline constexpr Duration kArpRetryInterval = std::chrono::milliseconds(1100);

// `suvi apply` has moved the switch `label` to another machine.
struct SwitchMove {
  SwitchLabel label = 0;
  Placement placement;
};

// All zero without a key file.
using FabricKey = std::array<uint8_t, 32>;
// SwitchConfig::key and second_key.
using FabricKeys = std::array<FabricKey, 2>;

struct SwitchConfig {
  [[nodiscard]] bool is_tor() const { return id < addresses.rack_count(); }
  [[nodiscard]] Duration probe_period() const { return settings.probe_period.value(); }
  [[nodiscard]] Duration batch_interval() const { return settings.batch_interval.value(); }
  // Whether the link on `port` leads to another machine address.
  [[nodiscard]] bool IsRemote(PortIndex port) const {
    return ports[port].neighbor_endpoint.address != endpoint.address;
  }

  SwitchId id = 0;
  SwitchLabel label = 0;
  std::string name;
  Endpoint endpoint;
  // The number of links to the nearest ToR, and the largest such number in the fabric.
  int tier = 0;
  int top_tier = 0;
  // The resolved value of settings.send_groups.
  int send_group_count = 1;
  std::vector<PortConfig> ports;
  std::vector<HostPortConfig> host_ports;
  AddressPlan addresses;
  // Element N is a hash of the names of the ToRs 0 to N, in order.
  std::vector<uint32_t> rack_list_hashes;
  // May be null. It is stored apart from the rest, since a change of it needs no new process.
  std::shared_ptr<const ConfiguredGraph> graph;
  // The address of each rack's machine, according to this switch's file. Only a ToR has them.
  std::vector<MachineAddress> rack_machines;
  // The last move of each switch that has moved. One takes effect when this machine's
  // TopologyRevision has reached its generation, so a rollback leaves none behind.
  std::vector<SwitchMove> moves;
  Settings settings;
  // As of the start. A running switch reads SwitchContext::classes, which can change.
  ClassPlan classes;
  // Expected round trip between the two most distant racks: twice the sum, over the links between
  // them, of delay + batch_interval / 2 + the transfer time of one host_mtu packet.
  Duration round_trip{};
  // The same without the transfer times, which a probe does not wait for.
  Duration probe_round_trip{};
  // The number of links on the longest of the shortest paths between racks.
  int diameter = kMaxHopCount;
  // The most packets of a run that this ToR makes. Every switch takes runs of any size.
  uint32_t max_run_packet_count = 1;
  // Hashes of the key files. The switch sends under the first, and accepts either.
  FabricKey key{};
  FabricKey second_key{};
  // Keys the nonces of sessions. A real driver fills it from the kernel for each start, and never
  // stores it. The simulator leaves it zero, so that a seed replays a run.
  std::array<uint8_t, 32> entropy{};
  // How long the underlay can prolong an outage between machines. A real driver sets it for each
  // start; the simulator has no ARP.
  Duration arp_retry_interval{};
  // The driver's batches take no time and are never late, as in the simulator's network model. The
  // switch then needs no margin for scheduling, and makes no trade for CPU time.
  bool is_driver_ideal = false;
};

}  // namespace suvi
