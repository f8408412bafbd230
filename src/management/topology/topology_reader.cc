#include <algorithm>
#include <map>
#include <set>

#include "base/text_file.h"
#include "core/config/settings_table.h"
#include "core/config/values.h"
#include "management/topology/classes_section.h"
#include "management/topology/host_indexes.h"
#include "management/topology/hosts_reader.h"
#include "management/topology/name_index.h"
#include "management/topology/placement.h"
#include "management/topology/servers.h"
#include "management/topology/topology_file.h"
#include "management/topology/yaml_value.h"

namespace suvi {
namespace {

constexpr size_t kMaxSwitchNameLength = 32;
// IFNAMSIZ, less the terminator.
constexpr size_t kMaxDeviceNameLength = 15;

// The `defaults` section of a file that lists its switches.
struct Defaults {
  std::optional<Rate> link_rate;
  std::optional<Rate> host_link_rate;
  Duration link_delay = kDefaultLinkDelay;
};

// Names become parts of file names, link names and command lines.
std::string ParseName(std::string_view text, size_t max_length) {
  const std::string name = ToLower(text);
  if (name.empty() || name.size() > max_length || name.front() == '-' || name.front() == '.' ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-.") != std::string::npos) {
    throw InputError(fmt::format(
        "expected 1 to {} letters, digits, '_', '-' and '.', not starting with '-' or '.', got {}",
        max_length, Quote(text)));
  }
  return std::string(text);
}

std::optional<Rate> ReadRate(const YamlMap& map, std::string_view key) {
  return map.ParseOptional(key, ParseRate, UnitRule::kRequired);
}

std::optional<Duration> ReadDelay(const YamlMap& map, std::string_view key) {
  return map.ParseOptional(key, ParseLinkDelay, UnitRule::kRequired);
}

void CheckVersion(const YamlValue& document) {
  for (const YamlValue& entry : document.GetMapEntries()) {
    if (entry.key() == "version" &&
        entry.Parse(ParseInteger, 1, UINT32_MAX) > kTopologyFormatVersion) {
      entry.Fail(fmt::format("this release reads format version {}, but the file has version {}",
                             kTopologyFormatVersion, entry.GetText()));
    }
  }
}

ClosShape ReadClosShape(const YamlValue& value) {
  const YamlMap map(value,
                    {"pods", "tors_per_pod", "aggs_per_pod", "spines_per_plane", "hosts_per_rack",
                     "link_rate", "spine_link_rate", "host_link_rate", "link_delay", "rails"});
  const auto read_count = [&](std::string_view key, size_t minimum, size_t maximum) -> uint32_t {
    return map.Get(key).Parse(ParseInteger, minimum, maximum);
  };
  return {.pods = read_count("pods", 1, kMaxLinksPerSwitch),
          .tors_per_pod = read_count("tors_per_pod", 1, kMaxLinksPerSwitch),
          .aggs_per_pod = read_count("aggs_per_pod", 1, kMaxLinksPerSwitch),
          .spines_per_plane = read_count("spines_per_plane", 0, kMaxLinksPerSwitch),
          .hosts_per_rack = read_count("hosts_per_rack", 1, kMaxHostsPerRack),
          .link_rate = map.Get("link_rate").Parse(ParseRate, UnitRule::kRequired),
          .spine_link_rate = ReadRate(map, "spine_link_rate"),
          .host_link_rate = ReadRate(map, "host_link_rate"),
          .link_delay = ReadDelay(map, "link_delay").value_or(kDefaultLinkDelay),
          .rails = map.Find("rails") != nullptr ? read_count("rails", 1, kMaxRailCount) : 1};
}

Defaults ReadDefaults(const YamlValue* value) {
  if (value == nullptr) return {};
  const YamlMap map(*value, {"link_rate", "host_link_rate", "link_delay"});
  return {ReadRate(map, "link_rate"), ReadRate(map, "host_link_rate"),
          ReadDelay(map, "link_delay").value_or(kDefaultLinkDelay)};
}

std::vector<YamlMap> ReadSwitchEntries(const YamlMap& root) {
  const bool is_clos = root.Find("clos") != nullptr;
  std::vector<YamlMap> entries;
  std::set<std::string> names;
  for (const YamlValue& item : root.GetList("switches")) {
    entries.push_back(is_clos ? YamlMap(item, {"name", "machine", "port"})
                              : YamlMap(item, {"name", "hosts", "host_indexes", "host_link_rate",
                                               "group", "machine", "port"}));
    const std::string name = entries.back().Get("name").Parse(ParseName, kMaxSwitchNameLength);
    if (!names.insert(ToLower(name)).second) item.Fail(name + " is listed twice");
  }
  return entries;
}

void AddListedSwitches(Topology& topology, std::span<const YamlMap> entries,
                       const Defaults& defaults) {
  std::map<std::string, uint32_t> groups;
  for (const bool is_tor : {true, false}) {
    for (const YamlMap& entry : entries) {
      const size_t host_count =
          entry.ParseOptional("hosts", ParseInteger, 0, kMaxHostsPerRack).value_or(0);
      if ((host_count > 0) != is_tor) continue;
      std::optional<Rate> rate = ReadRate(entry, "host_link_rate");
      if (!rate) rate = defaults.host_link_rate ? defaults.host_link_rate : defaults.link_rate;
      if (is_tor && !rate) entry.value().Fail("host_link_rate is missing, and has no default");

      const std::string& name = entry.Get("name").GetText();
      const YamlValue* group = entry.Find("group");
      const std::string group_key = group != nullptr ? "group " + group->GetText() : name;
      const uint32_t group_number = groups.emplace(group_key, groups.size()).first->second;
      entry.value().Attribute(
          [&] { AddSwitch(topology, name, host_count, rate.value_or(Rate()), group_number); });
    }
  }
}

void ReadHostIndexes(Topology& topology, const YamlValue& switches,
                     std::span<const YamlMap> entries) {
  const NameIndex names(topology);
  ListedHostIndexes listed;
  for (const YamlMap& entry : entries) {
    const YamlValue* indexes = entry.Find("host_indexes");
    if (indexes == nullptr) continue;
    const SwitchId id = names.GetSwitch(entry.Get("name").GetText());
    const size_t port_count = topology.switches[id].host_ports.size();
    if (port_count == 0) indexes->Fail("the switch has no hosts");
    for (const YamlValue& item : indexes->GetMapEntries()) {
      const auto port = static_cast<HostPortIndex>(
          item.Attribute([&] { return ParseInteger(item.key(), 0, port_count - 1); }));
      if (!listed.emplace(HostLocation{id, port}, item.Parse(ParseInteger, 0, UINT32_MAX)).second)
        item.Fail("the port is listed twice");
    }
  }
  switches.Attribute([&] { AssignHostIndexes(topology.addresses, listed); });
}

void AddListedLinks(Topology& topology, const YamlMap& root, const Defaults& defaults) {
  const NameIndex names(topology);
  const auto add_link = [&](std::string_view name, std::optional<Rate> rate,
                            std::optional<Duration> delay) {
    const auto [first, second] = SplitLinkName(name);
    if (!rate) rate = defaults.link_rate;
    if (!rate) throw InputError("rate is missing, and defaults has no link_rate");
    AddLink(topology, names.GetSwitch(first), names.GetSwitch(second), *rate,
            delay.value_or(defaults.link_delay));
  };
  for (const YamlValue& item : root.GetList("links")) {
    if (item.is_map()) {
      const YamlMap entry(item, {"link", "rate", "delay"});
      entry.Get("link").Parse(add_link, ReadRate(entry, "rate"), ReadDelay(entry, "delay"));
    } else {
      item.Parse(add_link, std::nullopt, std::nullopt);
    }
  }
}

void OverrideLinks(Topology& topology, const YamlMap& root) {
  const NameIndex names(topology);
  std::set<uint32_t> overridden_links;
  for (const YamlValue& item : root.GetList("links")) {
    const YamlMap entry(item, {"link", "rate", "delay"});
    const uint32_t index =
        entry.Get("link").Parse([&](std::string_view name) { return names.GetLink(name).index; });
    if (!overridden_links.insert(index).second) item.Fail("the link is listed twice");
    TopologyLink& link = topology.links[index];
    link.rate = ReadRate(entry, "rate").value_or(link.rate);
    link.delay = ReadDelay(entry, "delay").value_or(link.delay);
  }
}

Topology ReadGraph(const YamlMap& root, std::span<const YamlMap> switch_entries) {
  const Ipv4Network network =
      root.ParseOptional("network", ParseIpv4Network).value_or(Ipv4Network());
  if (const YamlValue* clos = root.Find("clos")) {
    if (const YamlValue* defaults = root.Find("defaults")) {
      defaults->Fail("not allowed with clos, which has its own rates and delay");
    }
    const ClosShape shape = ReadClosShape(*clos);
    Topology topology = clos->Attribute([&] { return BuildClos(shape, network); });
    topology.file_network = network;
    OverrideLinks(topology, root);
    return topology;
  }
  if (switch_entries.empty()) root.value().Fail("expected clos, or switches and links");
  const Defaults defaults = ReadDefaults(root.Find("defaults"));
  const YamlValue& switches = root.Get("switches");
  Topology topology{.file_network = network};
  AddListedSwitches(topology, switch_entries, defaults);
  switches.Attribute([&] { AssignHostAddresses(topology, network); });
  ReadHostIndexes(topology, switches, switch_entries);
  AddListedLinks(topology, root, defaults);
  switches.Attribute([&] { ValidateConnectivity(topology); });
  return topology;
}

YamlMap ReadMachineEntry(const YamlValue& item) { return {item, {"address", "switches"}}; }

std::vector<MachineAddress> ReadMachines(const YamlMap& root) {
  std::vector<MachineAddress> machines;
  std::set<MachineAddress> listed_machines;
  for (const YamlValue& item : root.GetList("machines")) {
    const YamlValue address = item.is_map() ? ReadMachineEntry(item).Get("address") : item;
    machines.push_back(address.Parse(ParseMachineAddress));
    if (!listed_machines.insert(machines.back()).second) {
      address.Fail(address.GetText() + " is listed twice");
    }
  }
  if (machines.empty()) machines.push_back(kLoopbackAddress);
  return machines;
}

void ValidateEndpoints(const Topology& topology) {
  const TopologySwitch& first = topology.switches.front();
  std::map<std::string, std::string_view> owners;
  for (const TopologySwitch& entry : topology.switches) {
    if (IsLoopback(entry.endpoint.address) != IsLoopback(first.endpoint.address)) {
      throw InputError(fmt::format(
          "{} is at {} and {} at {}, but either all switches or none must be on loopback",
          first.name, FormatEndpoint(first.endpoint), entry.name, FormatEndpoint(entry.endpoint)));
    }
    const auto [owner, is_new] = owners.emplace(FormatEndpoint(entry.endpoint), entry.name);
    if (!is_new) {
      throw InputError(
          fmt::format("{} and {} are both at {}", owner->second, entry.name, owner->first));
    }
  }
}

void ReadPlacement(Topology& topology, const YamlMap& root,
                   std::span<const YamlMap> switch_entries) {
  const NameIndex names(topology);
  const auto get_endpoint = [&](std::string_view name) {
    return &topology.switches[names.GetSwitch(name)].endpoint;
  };
  const std::vector<MachineAddress> machines = ReadMachines(root);
  const uint16_t base_port =
      root.ParseOptional("base_port", ParseInteger, 1, UINT16_MAX).value_or(kDefaultBasePort);

  PlaceSwitches(topology, machines);
  std::set<const Endpoint*> listed_endpoints;
  for (const YamlValue& item : root.GetList("machines")) {
    if (!item.is_map()) continue;
    const YamlMap machine = ReadMachineEntry(item);
    for (const YamlValue& name : machine.GetList("switches")) {
      Endpoint* endpoint = name.Parse(get_endpoint);
      if (!listed_endpoints.insert(endpoint).second) name.Fail(name.GetText() + " is listed twice");
      endpoint->address = machine.Get("address").Parse(ParseMachineAddress);
    }
  }
  for (const YamlMap& entry : switch_entries) {
    MachineAddress& address = entry.Get("name").Parse(get_endpoint)->address;
    address = entry.ParseOptional("machine", ParseMachineAddress).value_or(address);
  }
  root.FindOrSelf("base_port").WithoutKey().Attribute([&] { AssignUdpPorts(topology, base_port); });
  for (const YamlMap& entry : switch_entries) {
    uint16_t& port = entry.Get("name").Parse(get_endpoint)->port;
    port = entry.ParseOptional("port", ParseInteger, 1, UINT16_MAX).value_or(port);
  }
  root.FindOrSelf(switch_entries.empty() ? "machines" : "switches").Attribute([&] {
    ValidateEndpoints(topology);
  });
}

void ReadTaps(Topology& topology, const YamlMap& root) {
  const NameIndex names(topology);
  std::set<std::pair<MachineAddress, std::string>> devices;
  for (const YamlValue& item : root.GetList("taps")) {
    const YamlMap entry(item, {"host", "device"});
    const TapPort tap{
        entry.Get("host").Parse([&](std::string_view name) { return names.GetHost(name); }),
        entry.Get("device").Parse(ParseName, kMaxDeviceNameLength)};
    const HostLocation host = GetHostLocation(topology, tap.host);
    TopologySwitch& tor = topology.switches[host.rack];
    if (std::exchange(tor.host_ports[host.port].is_tap, true)) {
      item.Fail(fmt::format("host {} is listed twice", tap.host));
    }
    if (!devices.emplace(tor.endpoint.address, tap.device).second) {
      item.Fail(fmt::format("device {} is listed twice", tap.device));
    }
    topology.taps.push_back(tap);
  }
}

void ReadKeyPath(Topology& topology, const YamlMap& root,
                 const std::filesystem::path& topology_path) {
  const YamlValue* entry = root.Find("key_file");
  const auto add_key_file = [&](const std::string& name) {
    topology.key_files.push_back(std::filesystem::absolute(topology_path.parent_path() / name));
    topology.key_file_texts.push_back(name);
  };
  if (entry == nullptr) {
    if (!IsOnLoopback(topology)) add_key_file(std::string(kDefaultKeyFile));
    return;
  }
  const std::vector<YamlValue> items = entry->GetListItems();
  if (items.empty() || items.size() > 2) entry->Fail("expected a path, two paths or none");
  for (const YamlValue& item : items) {
    const std::string name = item.GetText();
    const bool is_none = NormalizeName(name) == "none";
    if (is_none && items.size() == 1) return;
    if (is_none || name.empty()) item.Fail("expected a path, two paths or none");
    add_key_file(name);
  }
}

Settings ReadSettings(const YamlValue* value) {
  Settings settings;
  if (value == nullptr) return settings;
  for (const YamlValue& entry : value->GetMapEntries()) {
    const std::string& text = entry.GetText();
    entry.WithoutKey().Attribute([&] { ApplySetting(settings, entry.key(), text); });
  }
  value->Attribute([&] { ValidateSettings(settings); });
  return settings;
}

}  // namespace

Topology LoadTopology(const std::filesystem::path& path) {
  return ParseTopology(ReadTextFile(path, kMaxTopologyFileSize), path);
}

Topology ParseTopology(std::string_view text, const std::filesystem::path& path) {
  if (text.size() > kMaxTopologyFileSize) {
    ThrowFileError(path.native(), 1,
                   fmt::format("a topology file may have at most {} bytes", kMaxTopologyFileSize));
  }
  const YamlValue document = YamlValue::ParseDocument(text, path.native());
  CheckVersion(document);
  const YamlMap root(document, {"version", "generation", "clos", "defaults", "switches", "links",
                                "hosts", "servers", "taps", "network", "network6", "machines",
                                "base_port", "key_file", "classes", "settings"});
  const std::vector<YamlMap> switch_entries = ReadSwitchEntries(root);
  Topology topology = ReadGraph(root, switch_entries);
  topology.generation = root.ParseOptional("generation", ParseInteger, 1, UINT32_MAX).value_or(0);
  ReadPlacement(topology, root, switch_entries);
  const YamlValue* network6 = root.Find("network6");
  if (network6 != nullptr) {
    network6->Parse(
        [&](std::string_view name) { AssignIpv6Addresses(topology, ParseNetwork6(name)); });
  }
  ReadHosts(topology, root);
  ReadServers(topology, root);
  ReadClasses(topology, root);
  ReadTaps(topology, root);
  ReadKeyPath(topology, root, path);
  topology.settings = ReadSettings(root.Find("settings"));
  if (network6 != nullptr && topology.settings.host_mtu < kMinIpv6Mtu) {
    network6->Fail(fmt::format("IPv6 needs a host_mtu of at least {}, but it is {}", kMinIpv6Mtu,
                               topology.settings.host_mtu));
  }
  return topology;
}

}  // namespace suvi
