// The whole fabric, as tools see it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "config/switch_config.h"

namespace suvi {

struct TopologySwitch {
  std::string name;
  Endpoint endpoint;
  std::vector<HostPortConfig> host_ports;
  // Indexes into Topology::links, by PortIndex.
  std::vector<uint32_t> links;
  // Switches of one group (a pod) exchange most of their datagrams, and are placed together.
  uint32_t placement_group = 0;
};

// At most one link joins two switches.
struct TopologyLink {
  std::array<SwitchId, 2> switches{};
  std::array<PortIndex, 2> ports{};
  Rate rate;
  Duration delay{};
};

struct Topology {
  // Indexed by SwitchId: the switches with host ports come first, in the file's order.
  std::vector<TopologySwitch> switches;
  std::vector<TopologyLink> links;
  AddressPlan addresses;
  Settings settings;
};

}  // namespace suvi
