#include <yaml-cpp/yaml.h>

#include "core/config/settings_table.h"
#include "core/config/values.h"
#include "management/topology/classes_section.h"
#include "management/topology/host_indexes.h"
#include "management/topology/name_index.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

// Returns `text` as a YAML scalar, in quotes if it needs them.
std::string FormatScalar(const std::string& text) {
  YAML::Emitter emitter;
  emitter << text;
  return emitter.c_str();
}

std::string FormatKeyFiles(const std::vector<std::string>& paths) {
  if (paths.size() < 2) return paths.empty() ? "none" : FormatScalar(paths.front());
  YAML::Emitter emitter;
  emitter << YAML::Flow << paths;
  return emitter.c_str();
}

std::string FormatSettingsSection(const Settings& settings) {
  std::string text;
  for (const auto& [key, value] : FormatChangedSettings(settings)) {
    text += fmt::format("  {}: {}\n", key, value);
  }
  return text.empty() ? text : "settings:\n" + text;
}

std::string FormatSwitchesSection(const Topology& topology) {
  std::string text = "switches:\n";
  std::map<RackId, std::vector<std::string>> host_indexes;
  for (const auto& [location, host] : ListIrregularHostIndexes(topology.addresses))
    host_indexes[location.rack].push_back(fmt::format("{}: {}", location.port, host));
  for (SwitchId id = 0; const TopologySwitch& entry : topology.switches) {
    text += "  - {name: " + FormatScalar(entry.name);
    if (!entry.host_ports.empty()) {
      text += fmt::format(", hosts: {}, host_link_rate: {}", entry.host_ports.size(),
                          FormatRate(entry.host_ports.front().rate));
    }
    if (const auto indexes = host_indexes.find(id++); indexes != host_indexes.end())
      text += fmt::format(", host_indexes: {{{}}}", fmt::join(indexes->second, ", "));
    text += fmt::format(", group: {}, machine: {}, port: {}}}\n", entry.placement_group,
                        FormatIpv4Address(entry.endpoint.address), entry.endpoint.port);
  }
  return text;
}

// The first link supplies the defaults, and links that match it are written as names alone.
std::string FormatLinksSections(const Topology& topology) {
  if (topology.links.empty()) return "";
  const TopologyLink& first = topology.links.front();
  std::string text = fmt::format("defaults:\n  link_rate: {}\n  link_delay: {}\nlinks:\n",
                                 FormatRate(first.rate), FormatDuration(first.delay));
  for (const TopologyLink& link : topology.links) {
    const std::string name = FormatLinkName(topology, link.switches[0], link.switches[1]);
    std::string fields;
    if (link.rate != first.rate) fields += ", rate: " + FormatRate(link.rate);
    if (link.delay != first.delay) fields += ", delay: " + FormatDuration(link.delay);
    text += fields.empty() ? fmt::format("  - {}\n", name)
                           : fmt::format("  - {{link: \"{}\"{}}}\n", name, fields);
  }
  return text;
}

std::string FormatHostsSection(const Topology& topology) {
  struct Lists {
    std::vector<std::string> prefixes;
    std::vector<std::string> sources;
  };
  std::map<HostIndex, Lists> hosts;
  for (const auto& [host, name] : topology.host_names) hosts[host];
  const AddressPlan& addresses = topology.addresses;
  for (const auto& [address, length, host] : addresses.prefixes) {
    hosts[addresses.GetHostIndex(host)].prefixes.push_back(FormatIpPrefix({address, length}));
  }
  for (const auto& [address, length, host] : addresses.sources) {
    hosts[addresses.GetHostIndex(host)].sources.push_back(FormatIpPrefix({address, length}));
  }
  std::string text = hosts.empty() ? "" : "hosts:\n";
  for (const auto& [host, lists] : hosts) {
    text += fmt::format("  - {{host: {}, name: {}, prefixes: [{}]", host,
                        FormatScalar(GetHostName(topology, host)), fmt::join(lists.prefixes, ", "));
    if (!lists.sources.empty())
      text += fmt::format(", sources: [{}]", fmt::join(lists.sources, ", "));
    text += "}\n";
  }
  return text;
}

std::string FormatNetwork6Line(IpPrefix network6) {
  return network6.length == 0 ? "" : fmt::format("network6: {}\n", FormatIpPrefix(network6));
}

}  // namespace

std::string FormatClosFile(const ClosFile& file) {
  const ClosShape& shape = file.shape;
  std::string text = fmt::format(
      "version: {}\n"
      "clos:\n"
      "  pods: {}\n"
      "  tors_per_pod: {}\n"
      "  aggs_per_pod: {}\n"
      "  spines_per_plane: {}\n"
      "  hosts_per_rack: {}\n"
      "  link_rate: {}\n"
      "  spine_link_rate: {}\n"
      "  host_link_rate: {}\n"
      "  link_delay: {}\n"
      "{}"
      "network: {}\n"
      "base_port: {}\n",
      kTopologyFormatVersion, shape.pods, shape.tors_per_pod, shape.aggs_per_pod,
      shape.spines_per_plane, shape.hosts_per_rack, FormatRate(shape.link_rate),
      FormatRate(GetSpineLinkRate(shape)),
      FormatRate(shape.host_link_rate.value_or(shape.link_rate)), FormatDuration(shape.link_delay),
      shape.rails > 1 ? fmt::format("  rails: {}\n", shape.rails) : "",
      FormatIpv4Network(file.network), file.base_port);
  text += FormatNetwork6Line(file.network6);
  if (!file.machines.empty()) text += "machines:\n";
  for (const MachineAddress machine : file.machines) {
    const auto switches = file.switches_by_machine.find(machine);
    text += switches == file.switches_by_machine.end()
                ? fmt::format("  - {}\n", FormatIpv4Address(machine))
                : fmt::format("  - {{address: {}, switches: [{}]}}\n", FormatIpv4Address(machine),
                              fmt::join(switches->second, ", "));
  }
  if (!file.key_file.empty()) text += fmt::format("key_file: {}\n", FormatScalar(file.key_file));
  return text + FormatSettingsSection(file.settings);
}

std::string FormatPortableTopology(Topology topology) {
  topology.key_files = {topology.key_file_texts.begin(), topology.key_file_texts.end()};
  return FormatTopology(topology);
}

std::string FormatTopology(const Topology& topology) {
  const Ipv4Network network = topology.file_network.value_or(GetFabricNetwork(topology.addresses));
  std::string text =
      fmt::format("version: {}\nnetwork: {}\nkey_file: {}\n", kTopologyFormatVersion,
                  FormatIpv4Network(network),
                  FormatKeyFiles({topology.key_files.begin(), topology.key_files.end()}));
  text += FormatNetwork6Line(topology.addresses.network6);
  if (topology.generation != 0) text += fmt::format("generation: {}\n", topology.generation);
  text += FormatSettingsSection(topology.settings) + FormatSwitchesSection(topology) +
          FormatLinksSections(topology) + FormatHostsSection(topology) +
          FormatClassesSection(topology.classes, topology.addresses);
  if (!topology.servers.empty()) text += "servers:\n";
  for (const Server& server : topology.servers) {
    text += fmt::format("  - {{name: {}, hosts: [{}]}}\n", FormatScalar(server.name),
                        fmt::join(server.hosts, ", "));
  }
  if (!topology.taps.empty()) text += "taps:\n";
  for (const TapPort& tap : topology.taps) {
    text += fmt::format("  - {{host: {}, device: {}}}\n", tap.host, FormatScalar(tap.device));
  }
  return text;
}

}  // namespace suvi
