#include "management/topology/host_indexes.h"

#include <algorithm>
#include <set>

#include "core/config/values.h"

namespace suvi {
namespace {

std::vector<HostLocation> ListLocations(const AddressPlan& addresses) {
  std::vector<HostLocation> locations;
  for (size_t rack = 0; rack < addresses.rack_count(); ++rack) {
    for (size_t port = 0; port < addresses.GetHostCount(rack); ++port)
      locations.push_back({static_cast<RackId>(rack), static_cast<HostPortIndex>(port)});
  }
  return locations;
}

std::set<HostIndex> ListReferencedHosts(const Topology& topology) {
  std::set<HostIndex> hosts;
  const AddressPlan& addresses = topology.addresses;
  for (const auto* prefixes : {&addresses.prefixes, &addresses.sources}) {
    for (const HostPrefix& prefix : *prefixes) hosts.insert(addresses.GetHostIndex(prefix.host));
  }
  for (const auto& [host, name] : topology.host_names) hosts.insert(host);
  for (const TapPort& tap : topology.taps) hosts.insert(tap.host);
  for (const Server& server : topology.servers)
    hosts.insert(server.hosts.begin(), server.hosts.end());
  for (const ClassRule& rule : topology.classes.rules) {
    for (const auto& [first, last] : rule.addresses) {
      for (const IpAddress address : {first, last}) {
        if (const auto host = addresses.FindHost(address))
          hosts.insert(addresses.GetHostIndex(*host));
      }
    }
  }
  return hosts;
}

}  // namespace

void AssignHostIndexes(AddressPlan& addresses, const ListedHostIndexes& listed) {
  std::vector<bool> is_used(addresses.host_count());
  for (const auto& [location, host] : listed) {
    if (host >= is_used.size())
      throw InputError(fmt::format("host_indexes has {}, but the fabric has hosts 0 to {}", host,
                                   is_used.size() - 1));
    if (is_used[host]) throw InputError(fmt::format("host_indexes has {} twice", host));
    is_used[host] = true;
  }
  std::vector<HostIndex> indexes;
  HostIndex next_host = 0;
  for (const HostLocation location : ListLocations(addresses)) {
    if (const auto entry = listed.find(location); entry != listed.end()) {
      indexes.push_back(entry->second);
      continue;
    }
    while (is_used[next_host]) ++next_host;
    indexes.push_back(next_host++);
  }
  if (std::ranges::is_sorted(indexes)) indexes.clear();
  addresses.host_indexes = std::move(indexes);
}

ListedHostIndexes ListIrregularHostIndexes(const AddressPlan& addresses) {
  ListedHostIndexes listed;
  const std::vector<HostLocation> locations = ListLocations(addresses);
  HostIndex lowest_later_host = addresses.host_count();
  for (size_t position = locations.size(); position-- > 0;) {
    const HostIndex host = addresses.GetHostIndex(locations[position]);
    if (host > lowest_later_host) listed[locations[position]] = host;
    lowest_later_host = std::min(lowest_later_host, host);
  }
  return listed;
}

bool KeepHostIndexes(const Topology& running, Topology& file) {
  ListedHostIndexes kept;
  bool has_other_index = false;
  for (const HostLocation location : ListLocations(file.addresses)) {
    if (location.rack >= running.addresses.rack_count() ||
        location.port >= running.addresses.GetHostCount(location.rack))
      continue;
    const HostIndex host = kept[location] = running.addresses.GetHostIndex(location);
    if (host >= file.addresses.host_count()) return false;
    has_other_index |= host != file.addresses.GetHostIndex(location);
  }
  if (!has_other_index) return false;
  AddressPlan addresses = file.addresses;
  AssignHostIndexes(addresses, kept);
  for (const HostIndex host : ListReferencedHosts(file)) {
    const HostLocation location = GetHostLocation(file, host);
    if (addresses.GetHostIndex(location) == host) continue;
    const auto listed = ListIrregularHostIndexes(addresses);
    const auto& [added, added_host] = listed.empty() ? *kept.begin() : *listed.begin();
    throw OperationError(fmt::format(
        "refusing to renumber hosts: the file refers to host {}, which would be host {} of the "
        "running "
        "fabric; give each added host its index, such as `host_indexes: {{{}: {}}}` for {}",
        host, addresses.GetHostIndex(location), added.port, added_host,
        file.switches[added.rack].name));
  }
  file.addresses = std::move(addresses);
  return true;
}

}  // namespace suvi
