#include "management/topology/hosts_reader.h"

#include <set>

#include "core/config/values.h"
#include "management/topology/name_index.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

// A ToR compares a packet's source with each of its host's.
constexpr size_t kMaxSourceCount = 256;

// One label of a domain name (RFC 1035, section 2.3.1), in lower case.
std::string ParseHostName(std::string_view text) {
  constexpr size_t kMaxLabelLength = 63;
  std::string name = ToLower(Trim(text));
  if (name.empty() || name.size() > kMaxLabelLength || name.front() < 'a' || name.back() == '-' ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != std::string::npos) {
    throw InputError(fmt::format(
        "expected a letter and up to {} letters, digits and '-', not ending in '-', got {}",
        kMaxLabelLength - 1, Quote(text)));
  }
  if (name == "localhost") throw InputError("localhost is reserved for the loopback address");
  return name;
}

void AddPrefix(std::string_view text, AddressPlan& addresses, HostLocation host, bool is_routed) {
  const IpPrefix prefix = ParseIpPrefix(text);
  const IpAddress last_address = prefix.address.GetLastOfPrefix(prefix.length);
  const std::string name = FormatIpPrefix(prefix);
  if (!prefix.address.is_ipv4() && !addresses.has_ipv6()) {
    throw InputError(fmt::format("{} is an IPv6 prefix, but the file has no network6", name));
  }
  if (addresses.IsInRackSubnet(prefix.address) && addresses.IsInRackSubnet(last_address)) {
    throw InputError(fmt::format("{} lies within the racks' own subnets", name));
  }
  // Only a shorter prefix can have routable addresses between two ends that are not.
  const int min_length = prefix.address.is_ipv4() ? 3 : 8;
  if (prefix.length >= min_length && !IsRoutable(prefix.address) && !IsRoutable(last_address)) {
    throw InputError(fmt::format("{} holds no address that a router may forward", name));
  }
  const HostPrefix entry{prefix.address, prefix.length, host};
  if (!(is_routed ? addresses.AddPrefix(entry) : addresses.AddSource(entry))) {
    throw InputError(fmt::format("{} is listed twice", name));
  }
}

std::map<std::string, HostIndex> IndexHostNames(const Topology& topology) {
  std::map<std::string, HostIndex> owners;
  for (HostIndex host = 0; host < topology.addresses.host_count(); ++host) {
    owners[GetHostName(topology, host)] = host;
  }
  return owners;
}

}  // namespace

void ReadHosts(Topology& topology, const YamlMap& root) {
  const std::vector<YamlValue> items = root.GetList("hosts");
  if (items.empty()) return;
  std::map<std::string, HostIndex> name_owners = IndexHostNames(topology);
  const NameIndex names(topology);
  std::set<HostIndex> listed_hosts;
  for (const YamlValue& item : items) {
    const YamlMap entry(item, {"host", "name", "prefixes", "sources"});
    const HostIndex host =
        entry.Get("host").Parse([&](std::string_view name) { return names.GetHost(name); });
    if (!listed_hosts.insert(host).second) item.Fail(fmt::format("host {} is listed twice", host));
    if (const std::optional<std::string> name = entry.ParseOptional("name", ParseHostName)) {
      const auto [owner, is_new] = name_owners.emplace(*name, host);
      if (owner->second != host) {
        entry.Get("name").Fail(fmt::format("host {} has the name {}", owner->second, *name));
      }
      if (FindServer(topology, *name) != nullptr) {
        entry.Get("name").Fail(fmt::format("a server has the name {}", *name));
      }
      if (is_new) topology.host_names[host] = *name;
    }
    const HostLocation location = GetHostLocation(topology, host);
    for (const YamlValue& prefix : entry.GetList("prefixes")) {
      prefix.Parse([&](std::string_view text) {
        AddPrefix(text, topology.addresses, location, /*is_routed=*/true);
      });
    }
    if (entry.GetList("sources").size() > kMaxSourceCount) {
      entry.Get("sources").Fail(fmt::format("a host may have at most {} sources", kMaxSourceCount));
    }
    for (const YamlValue& source : entry.GetList("sources")) {
      source.Parse([&](std::string_view text) {
        AddPrefix(text, topology.addresses, location, /*is_routed=*/false);
      });
    }
  }
}

void ReadServers(Topology& topology, const YamlMap& root) {
  const std::vector<YamlValue> items = root.GetList("servers");
  if (items.empty()) return;
  if (!topology.servers.empty())
    root.Get("servers").Fail("not allowed with rails, which makes them");
  const std::map<std::string, HostIndex> name_owners = IndexHostNames(topology);
  const NameIndex names(topology);
  const auto parse_host = [&](std::string_view name) {
    const auto owner = name_owners.find(ToLower(Trim(name)));
    return owner != name_owners.end() ? owner->second : names.GetHost(name);
  };
  std::set<std::string> server_names;
  std::set<HostIndex> listed_hosts;
  for (const YamlValue& item : items) {
    const YamlMap entry(item, {"name", "hosts"});
    Server server{.name = entry.ParseOptional("name", ParseHostName)
                              .value_or(fmt::format("server-{}", topology.servers.size()))};
    if (const auto owner = name_owners.find(server.name); owner != name_owners.end()) {
      item.Fail(fmt::format("host {} has the name {}", owner->second, server.name));
    }
    if (!server_names.insert(server.name).second) item.Fail(server.name + " is listed twice");
    for (const YamlValue& value : entry.GetList("hosts")) {
      server.hosts.push_back(value.Parse(parse_host));
      if (!listed_hosts.insert(server.hosts.back()).second) {
        value.Fail(fmt::format("host {} is listed twice", server.hosts.back()));
      }
    }
    if (server.hosts.empty() || server.hosts.size() > kMaxRailCount) {
      item.Fail(fmt::format("a server needs 1 to {} hosts, but {} has {}", kMaxRailCount,
                            server.name, server.hosts.size()));
    }
    topology.servers.push_back(std::move(server));
  }
}

}  // namespace suvi
