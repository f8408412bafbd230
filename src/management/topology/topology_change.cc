#include "management/topology/topology_change.h"

#include <algorithm>
#include <set>

#include "core/config/settings_table.h"
#include "core/config/values.h"
#include "management/topology/classes_section.h"
#include "management/topology/host_indexes.h"
#include "management/topology/name_index.h"
#include "management/topology/resolve.h"
#include "management/topology/switch_labels.h"

namespace suvi {
namespace {

// Both ends of each link, or both ends of each channel, must agree on these.
constexpr auto kFixedSettings =
    std::to_array<std::string_view>({"host_mtu", "probe_period", "unsafe_disable_ordering"});

// With a period that is shorter than `auto` by more, probes overload the links or the machine.
constexpr int kMaxAutoPeriodRatio = 4;

// Indexed by SwitchId of one topology: the switch with the same name in another.
using SwitchMatches = std::vector<std::optional<SwitchId>>;

SwitchMatches MatchSwitches(const Topology& topology, const Topology& other) {
  const NameIndex names(other);
  SwitchMatches matches;
  for (const TopologySwitch& entry : topology.switches) {
    const std::optional<SwitchId> id = names.FindSwitch(entry.name);
    matches.push_back(id && other.switches[*id].name == entry.name ? id : std::nullopt);
  }
  return matches;
}

std::optional<uint32_t> MatchLink(const TopologyLink& link, const SwitchMatches& matches,
                                  const Topology& other) {
  const std::optional<SwitchId> first = matches[link.switches[0]];
  const std::optional<SwitchId> second = matches[link.switches[1]];
  return first && second ? FindLink(other, *first, *second) : std::nullopt;
}

[[noreturn]] void RefuseRenumbering(std::string_view reason) {
  throw OperationError(
      fmt::format("refusing to renumber hosts: {}; racks can be added only at the end, and only "
                  "the last racks and hosts removed",
                  reason));
}

[[noreturn]] void RefuseFixedValue(std::string_view name, std::string_view running_value,
                                   std::string_view value) {
  throw OperationError(fmt::format("changing {} from {} to {} needs `suvi down` and `suvi up`",
                                   name, running_value, value));
}

std::string FindTapDevice(const Topology& topology, HostIndex host) {
  const auto tap = std::ranges::find(topology.taps, host, &TapPort::host);
  return tap == topology.taps.end() ? "none" : tap->device;
}

}  // namespace

void RequireSameHosts(const Topology& running, const Topology& file) {
  const IpPrefix& network6 = running.addresses.network6;
  if (running.addresses.has_ipv6() && file.addresses.has_ipv6() &&
      file.addresses.network6.address != network6.address) {
    RefuseFixedValue("network6", FormatIpPrefix(network6), FormatIpPrefix(file.addresses.network6));
  }
  const size_t host_count = std::min(running.addresses.host_count(), file.addresses.host_count());
  for (HostIndex host = 0; host < host_count; ++host) {
    const auto describe = [&](const Topology& topology) {
      const HostLocation location = GetHostLocation(topology, host);
      const AddressPlan& addresses = topology.addresses;
      // A fabric can gain IPv6.
      const bool has_ipv6 = file.addresses.has_ipv6() && running.addresses.has_ipv6();
      return fmt::format(
          "{}/{}{} at {}", FormatIpv4Address(addresses.GetHostAddress(location)),
          addresses.rack_prefix_length,
          has_ipv6 ? " and " + FormatIpPrefix(addresses.GetPortPrefix(location)) : "",
          topology.switches[location.rack].name);
    };
    if (describe(running) != describe(file)) {
      RefuseRenumbering(
          fmt::format("host {} is {}, and would be {}", host, describe(running), describe(file)));
    }
    if (FindTapDevice(running, host) != FindTapDevice(file, host)) {
      RefuseFixedValue(fmt::format("the TAP device of host {}", host), FindTapDevice(running, host),
                       FindTapDevice(file, host));
    }
  }
}

namespace {

void RequireSameLabels(const Topology& running, const Topology& file,
                       const SwitchMatches& matches) {
  const SwitchLabels running_labels(running);
  const SwitchLabels labels(file);
  for (size_t id = 0; id < matches.size(); ++id) {
    const std::string& name = file.switches[id].name;
    const std::optional<SwitchId> owner = running_labels.FindSwitch(labels.GetLabel(id));
    if (owner == matches[id]) continue;
    if (!matches[id]) {
      throw OperationError(fmt::format("the name {} has the same hash as {}; choose another", name,
                                       running.switches[owner.value()].name));
    }
    RefuseFixedValue(
        fmt::format("the label of {}, which follows from its hosts and its name,", name),
        fmt::to_string(running_labels.GetLabel(*matches[id])), fmt::to_string(labels.GetLabel(id)));
  }
}

// The file's machine for a new switch assumes that running switches move. If a machine of the file
// would stay empty because they do not, it takes new placement groups from the others, for as long
// as that evens out their port counts.
void FillEmptyMachines(const Topology& running, const SwitchMatches& matches, Topology& target) {
  struct NewGroup {
    std::vector<TopologySwitch*> switches;
    size_t port_count = 0;
  };
  std::map<MachineAddress, size_t> port_counts;
  std::map<std::pair<MachineAddress, uint32_t>, NewGroup> groups;
  for (size_t id = 0; id < matches.size(); ++id) {
    TopologySwitch& entry = target.switches[id];
    const MachineAddress machine =
        (matches[id] ? running.switches[*matches[id]] : entry).endpoint.address;
    port_counts[machine] += entry.port_count();
    if (matches[id]) continue;
    NewGroup& group = groups[{machine, entry.placement_group}];
    group.switches.push_back(&entry);
    group.port_count += entry.port_count();
  }
  for (const MachineAddress machine : ListMachines(target)) {
    if (port_counts[machine] > 0) continue;
    for (auto& [key, group] : groups) {
      if (port_counts[machine] + group.port_count >= port_counts[key.first]) continue;
      port_counts[key.first] -= group.port_count;
      port_counts[machine] += group.port_count;
      for (TopologySwitch* entry : group.switches) entry->endpoint.address = machine;
      group = {};
    }
  }
}

// A new switch takes the port that the file gives it, or else the one after its machine's highest.
void AssignNewPorts(const Topology& running, const SwitchMatches& matches, Topology& target) {
  std::map<MachineAddress, std::set<uint16_t>> used_ports;
  for (const TopologySwitch& entry : running.switches) {
    used_ports[entry.endpoint.address].insert(entry.endpoint.port);
  }
  std::vector<TopologySwitch*> displaced_switches;
  for (size_t id = 0; id < matches.size(); ++id) {
    const Endpoint& endpoint = target.switches[id].endpoint;
    if (!matches[id] && !used_ports[endpoint.address].insert(endpoint.port).second) {
      displaced_switches.push_back(&target.switches[id]);
    }
  }
  for (TopologySwitch* entry : displaced_switches) {
    std::set<uint16_t>& ports = used_ports[entry->endpoint.address];
    if (*ports.rbegin() == UINT16_MAX)
      throw OperationError("no UDP port is left for " + entry->name);
    entry->endpoint.port = *ports.rbegin() + 1;
    ports.insert(entry->endpoint.port);
  }
}

// Returns `matches` without the switches that `file` moves to another machine. Both files have the
// switches of `running`. A file that repeats every endpoint of the previous one moves only the
// switches of the machines that it lacks.
SwitchMatches ExcludeMovedSwitches(const Topology& running, const Topology& previous_file,
                                   const Topology& file, SwitchMatches matches) {
  const std::vector<MachineAddress> machines = ListMachines(file);
  const SwitchMatches previous_matches = MatchSwitches(file, previous_file);
  bool is_repeated = true;
  for (size_t id = 0; id < matches.size(); ++id) {
    is_repeated &=
        file.switches[id].endpoint == previous_file.switches[previous_matches[id].value()].endpoint;
  }
  for (size_t id = 0; id < matches.size(); ++id) {
    const MachineAddress running_machine = running.switches[matches[id].value()].endpoint.address;
    if (file.switches[id].endpoint.address != running_machine &&
        (!is_repeated || !std::ranges::binary_search(machines, running_machine))) {
      matches[id].reset();
    }
  }
  return matches;
}

// If `previous_file` is null, any endpoint of the file may differ from the running one.
void KeepEndpoints(const Topology& running, const Topology* previous_file, SwitchMatches matches,
                   TopologyChange& change) {
  const std::vector<TopologySwitch> listed_switches = change.target.switches;
  if (previous_file == nullptr) {
    FillEmptyMachines(running, matches, change.target);
  } else {
    matches = ExcludeMovedSwitches(running, *previous_file, change.target, matches);
    // A move shifts the default ports of the switches that stay.
    if (std::ranges::count(matches, std::optional<SwitchId>()) > 0) previous_file = nullptr;
  }
  AssignNewPorts(running, matches, change.target);
  std::vector<std::string> kept_endpoints;
  for (size_t id = 0; id < matches.size(); ++id) {
    TopologySwitch& entry = change.target.switches[id];
    if (matches[id]) {
      entry.endpoint = running.switches[*matches[id]].endpoint;
      entry.move_generation = running.switches[*matches[id]].move_generation;
    }
    const std::string endpoint = FormatEndpoint(entry.endpoint);
    const std::string listed_endpoint = FormatEndpoint(listed_switches[id].endpoint);
    if (endpoint == listed_endpoint) continue;
    if (previous_file != nullptr &&
        FormatEndpoint(previous_file->switches[matches[id].value()].endpoint) != listed_endpoint) {
      RefuseFixedValue("the endpoint of " + entry.name, endpoint, listed_endpoint);
    }
    kept_endpoints.push_back(
        fmt::format("{} is at {}, not at {}", entry.name, endpoint, listed_endpoint));
  }
  if (kept_endpoints.empty()) return;
  change.kept_values.push_back(fmt::format(
      "running switches keep their endpoints, so {} differ from the file: for example, {}",
      kept_endpoints.size(), kept_endpoints.front()));
}

// A max_probe_period below probe_period has no effect.
Duration GetLongestPeriod(const Settings& settings) {
  return std::max(settings.probe_period, settings.max_probe_period).value_or(Duration());
}

// Gives each `auto` setting of the target the value that `suvi up` would, beside the running
// probe_period. One whose inputs are unchanged keeps its value, which `up` may have derived from
// another `core_count`.
void ResolveAutomaticSettings(const Topology& running, const Settings& previous_settings,
                              double core_count, TopologyChange& change) {
  const Settings& current = running.settings;
  const auto resolve = [&](Topology topology, Settings settings, bool keeps_period) {
    if (keeps_period) settings.probe_period = current.probe_period;
    topology.settings = settings;
    return ResolveSettings(topology, core_count);
  };
  Settings& settings = change.target.settings;
  if (!settings.probe_period) {
    const Duration period = resolve(change.target, settings, false).probe_period.value();
    const std::string running_text = FormatDuration(current.probe_period.value());
    // A machine that starts from the file resolves `auto` anew, and must agree with the others.
    const bool has_new_inputs = ListMachines(change.target).size() > 1 ||
                                period != resolve(running, previous_settings, false).probe_period;
    if (has_new_inputs && period > kMaxAutoPeriodRatio * current.probe_period.value()) {
      throw OperationError(fmt::format(
          "changing probe_period from {0} to {1}, which auto gives for this file, needs `suvi "
          "down` and `suvi up`; `--set probe_period={0}` keeps it",
          running_text, FormatDuration(period)));
    }
    if (has_new_inputs && period != current.probe_period) {
      change.kept_values.push_back(fmt::format("probe_period stays {}, although auto now gives {}",
                                               running_text, FormatDuration(period)));
    }
    settings.probe_period = current.probe_period;
  }
  if (settings.probe_period != current.probe_period) {
    RefuseFixedValue("probe_period", FormatDuration(current.probe_period.value()),
                     FormatDuration(*settings.probe_period));
  }
  Settings previous = previous_settings;
  // The previous file's batch_interval is void if its probe_period was.
  if (previous.batch_interval) previous.batch_interval = current.batch_interval;
  previous = resolve(running, previous, true);
  Settings next = resolve(change.target, settings, true);
  if (!previous_settings.max_probe_period && GetLongestPeriod(next) == GetLongestPeriod(previous))
    next.max_probe_period = previous.max_probe_period;
  const auto update = [&](auto field) {
    if (!(settings.*field))
      settings.*field = next.*field == previous.*field ? current.*field : next.*field;
  };
  update(&Settings::max_probe_period);
  update(&Settings::batch_interval);
  update(&Settings::underlay_mtu);
}

void ResolveChangedSettings(const Topology& running, const Topology& previous_file,
                            bool has_same_switches, double core_count, TopologyChange& change) {
  Settings& settings = change.target.settings;
  const Settings& current = running.settings;
  if (has_same_switches &&
      !std::ranges::includes(ListMachines(running), ListMachines(change.target))) {
    // The new machine has started from the file, and its links need the running period.
    const Duration period = ResolveSettings(change.target, core_count).probe_period.value();
    if (period != current.probe_period) {
      throw OperationError(fmt::format(
          "refusing to move switches to a new machine, which gets probe_period {} from this file; "
          "state the running {} in it, and start that machine again",
          FormatDuration(period), FormatDuration(current.probe_period.value())));
    }
  }
  if (settings.probe_period && settings.probe_period != current.probe_period &&
      (!has_same_switches || settings.probe_period == previous_file.settings.probe_period)) {
    change.kept_values.push_back(fmt::format("probe_period stays {}, not {}, and batch_interval {}",
                                             FormatDuration(current.probe_period.value()),
                                             FormatDuration(*settings.probe_period),
                                             FormatDuration(current.batch_interval.value())));
    settings.probe_period = current.probe_period;
    settings.batch_interval = current.batch_interval;
  }
  ResolveAutomaticSettings(running, previous_file.settings, core_count, change);

  const auto current_values = FormatSettings(current);
  const auto values = FormatSettings(settings);
  for (size_t index = 0; index < values.size(); ++index) {
    const auto& [name, value] = values[index];
    const std::string& current_value = current_values[index].second;
    if (value == current_value) continue;
    if (std::ranges::count(kFixedSettings, name) > 0) RefuseFixedValue(name, current_value, value);
    change.differences.push_back(fmt::format("~ {}: {} -> {}", name, current_value, value));
  }
  ValidateSettings(settings);
}

// Names each part of a topology that can change, with a description of it.
std::vector<std::pair<std::string, std::string>> DescribeParts(const Topology& topology) {
  std::vector<std::pair<std::string, std::string>> parts;
  for (const TopologySwitch& entry : topology.switches) {
    parts.emplace_back("switch " + entry.name, FormatEndpoint(entry.endpoint));
    if (entry.host_ports.empty()) continue;
    parts.back().second += fmt::format(" with {} hosts of {}", entry.host_ports.size(),
                                       FormatRate(entry.host_ports.front().rate));
  }
  for (const TopologyLink& link : topology.links) {
    const auto [first, second] = std::minmax(topology.switches[link.switches[0]].name,
                                             topology.switches[link.switches[1]].name);
    parts.emplace_back(fmt::format("link {}:{}", first, second),
                       fmt::format("{}, {}", FormatRate(link.rate), FormatDuration(link.delay)));
  }
  if (topology.addresses.has_ipv6()) {
    parts.emplace_back("network6", FormatIpPrefix(topology.addresses.network6));
  }
  for (const auto& [host, name] : topology.host_names) {
    parts.emplace_back(fmt::format("name of host {}", host), name);
  }
  for (const Server& server : topology.servers) {
    parts.emplace_back("server " + server.name,
                       fmt::format("hosts {}", fmt::join(server.hosts, ", ")));
  }
  for (const HostPrefix& prefix : topology.addresses.prefixes) {
    parts.emplace_back("prefix " + FormatIpPrefix(prefix.prefix()),
                       fmt::format("host {}", topology.addresses.GetHostIndex(prefix.host)));
  }
  for (const auto& [address, length, host] : topology.addresses.sources) {
    parts.emplace_back(fmt::format("source {} of host {}", FormatIpPrefix({address, length}),
                                   topology.addresses.GetHostIndex(host)),
                       "permitted");
  }
  return parts;
}

void ListDifferences(const Topology& running, TopologyChange& change) {
  const auto running_parts = DescribeParts(running);
  std::map<std::string, std::string> removed_parts(running_parts.begin(), running_parts.end());
  for (const auto& [name, description] : DescribeParts(change.target)) {
    const auto part = removed_parts.extract(name);
    if (part.empty()) {
      change.differences.push_back(fmt::format("+ {}: {}", name, description));
    } else if (part.mapped() != description) {
      change.differences.push_back(fmt::format("~ {}: {} -> {}", name, part.mapped(), description));
    }
  }
  for (const auto& [name, description] : running_parts) {
    if (removed_parts.contains(name)) change.differences.push_back("- " + name);
  }
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    const std::string running_entry = FormatClass(running.classes, index);
    const std::string entry = FormatClass(change.target.classes, index);
    if (entry == running_entry) continue;
    change.differences.push_back(
        fmt::format("~ class {}: {} -> {}", kTrafficClassNames[index], running_entry, entry));
  }
}

}  // namespace

TopologyChange PlanTopologyChange(const Topology& running, const Topology& previous_file,
                                  const Topology& file, double core_count) {
  TopologyChange change{.target = file};
  if (KeepHostIndexes(running, change.target)) {
    change.kept_values.emplace_back(
        "running hosts keep their indexes, and the new ones get the next");
  }
  if (running.addresses.has_ipv6() && !file.addresses.has_ipv6())
    RefuseFixedValue("network6", FormatIpPrefix(running.addresses.network6), "none");
  RequireSameHosts(running, change.target);
  const SwitchMatches matches = MatchSwitches(file, running);
  RequireSameLabels(running, file, matches);
  if (IsOnLoopback(file) != IsOnLoopback(running)) {
    RefuseFixedValue("the first machine", FormatIpv4Address(ListMachines(running).front()),
                     FormatIpv4Address(ListMachines(file).front()));
  }
  const bool has_same_switches = matches.size() == running.switches.size() &&
                                 std::ranges::count(matches, std::optional<SwitchId>()) == 0;
  KeepEndpoints(running, has_same_switches ? &previous_file : nullptr, matches, change);
  ListDifferences(running, change);
  ResolveChangedSettings(running, previous_file, has_same_switches, core_count, change);
  return change;
}

uint32_t ComputeTopologyDigest(const Topology& topology) {
  uint64_t sum = MixBits(topology.generation);
  for (const auto& [name, description] : DescribeParts(topology)) {
    sum += HashText(fmt::format("{}: {}", name, description));
  }
  Settings settings = topology.settings;
  settings.max_probe_period = GetLongestPeriod(settings);
  for (const auto& [name, value] : FormatSettings(settings))
    sum += HashText(fmt::format("{}: {}", name, value));
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index)
    sum += HashText(fmt::format("class {}: {}", index, FormatClass(topology.classes, index)));
  for (const auto& [location, host] : ListIrregularHostIndexes(topology.addresses))
    sum += MixBits(uint64_t{host} << 32 | location.rack << 8 | location.port);
  // The order of the racks gives the hosts their indexes and addresses.
  sum += HashRackLists(topology).back() +
         MixBits(uint64_t{topology.addresses.network} << 8 | topology.addresses.rack_prefix_length);
  return MixBits(sum) % INT32_MAX + 1;
}

std::vector<SwitchId> ListMovedSwitches(const Topology& topology, const Topology& other) {
  const SwitchMatches matches = MatchSwitches(topology, other);
  std::vector<SwitchId> ids;
  for (size_t id = 0; id < matches.size(); ++id) {
    if (matches[id] &&
        other.switches[*matches[id]].endpoint.address != topology.switches[id].endpoint.address) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<uint32_t> ListMissingLinks(const Topology& topology, const Topology& other) {
  const SwitchMatches matches = MatchSwitches(topology, other);
  std::vector<uint32_t> links;
  for (uint32_t index = 0; index < topology.links.size(); ++index) {
    if (!MatchLink(topology.links[index], matches, other)) links.push_back(index);
  }
  return links;
}

}  // namespace suvi
