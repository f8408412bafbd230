#include "management/topology/config_json.h"

#include "daemon/control/switch_config_serializers.h"

namespace suvi {

SUVI_DEFINE_JSON_WITH_OPTIONAL(TopologySwitch, (move_generation), name, endpoint, host_ports, links,
                               placement_group)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TopologyLink, switches, ports, rate, delay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TapPort, host, device)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Server, name, hosts)
SUVI_DEFINE_JSON_WITH_OPTIONAL(Topology, (key_files, host_names, generation, classes, servers),
                               switches, links, addresses, settings, taps)

std::string FormatTopologyJson(const Topology& topology) { return Json(topology).dump(); }

Topology ParseTopologyJson(std::string_view text) {
  return ParseJson<Topology>(text, "stored topology");
}

}  // namespace suvi
