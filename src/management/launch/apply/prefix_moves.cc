#include "management/launch/apply/prefix_moves.h"

#include <map>
#include <set>

namespace suvi {
namespace {

// A running ToR notes the end of a port's input in its next batch, unless a TAP port is not empty.
constexpr Duration kInputEndTimeout = std::chrono::seconds(1);

SourcePermits& GetPermits(const Fabric& fabric, SwitchId id) {
  return fabric.GetSharedState(id).counters().source_permits;
}

// Returns prefixes, each with its host in `plan`, that cover what has another owner or none in
// `other`.
std::vector<HostPrefix> ListLostPrefixes(const AddressPlan& plan, const AddressPlan& other) {
  if (plan.prefixes == other.prefixes) return {};
  std::map<std::pair<int, IpAddress>, HostLocation> owners;
  for (const HostPrefix& prefix : plan.prefixes)
    owners[{prefix.length, prefix.address}] = prefix.host;
  auto removed_owners = owners;
  std::vector<HostPrefix> prefixes;
  for (const HostPrefix& prefix : other.prefixes) {
    removed_owners.erase({prefix.length, prefix.address});
    auto owner = owners.end();
    for (int length = prefix.length; length >= 0 && owner == owners.end(); --length) {
      owner = owners.find({length, prefix.address.GetFirstOfPrefix(length)});
    }
    if (owner == owners.end() || owner->second == prefix.host) continue;
    prefixes.push_back({prefix.address, prefix.length, owner->second});
  }
  for (const auto& [key, host] : removed_owners) prefixes.push_back({key.second, key.first, host});
  return prefixes;
}

// Returns prefixes that cover the source addresses which a host has in `plan`, but not in `other`.
std::vector<HostPrefix> ListLostSources(const AddressPlan& plan, const AddressPlan& other) {
  std::vector<HostPrefix> prefixes = ListLostPrefixes(plan, other);
  for (const HostPrefix& source : plan.sources) {
    const auto kept = std::ranges::lower_bound(other.sources, source.host, {}, &HostPrefix::host);
    const auto end = std::ranges::upper_bound(other.sources, source.host, {}, &HostPrefix::host);
    if (std::find(kept, end, source) == end) prefixes.push_back(source);
  }
  return prefixes;
}

// If `entries` do not fit, shorter prefixes that cover them are written. An entry that stays keeps
// its index, because the switch reads them meanwhile.
void WriteEntries(std::set<SourcePermits::Entry> entries, SourcePermits& permits) {
  for (uint16_t max_length = 127; entries.size() > permits.entries.size(); --max_length) {
    for (const auto& [address, length, port] : std::exchange(entries, {})) {
      entries.insert({address.GetFirstOfPrefix(max_length), std::min(length, max_length), port});
    }
  }
  std::vector<size_t> free_indexes;
  size_t count = 0;
  for (size_t index = 0; index < permits.entries.size(); ++index) {
    if (index < permits.entry_count.Get() && entries.erase(permits.entries[index].Get()) > 0) {
      count = index + 1;
    } else {
      free_indexes.push_back(index);
    }
  }
  for (const size_t index : free_indexes) {
    if (!entries.empty()) count = std::max(count, index + 1);
    permits.entries[index].Set(entries.empty() ? SourcePermits::kNoEntry
                                               : entries.extract(entries.begin()).value());
  }
  permits.entry_count.Set(count);
}

}  // namespace

bool BeginPrefixMove(const Fabric& fabric, const SwitchConfig& config, const AddressPlan& next) {
  const std::vector<HostPrefix> lost_sources = ListLostSources(config.addresses, next);
  const auto can_reply = [&](const HostPrefix& source) {
    // The hosts of a dead ToR are still attached to its port holders.
    return source.host.rack == config.id &&
           (fabric.GetSharedState(config.id).counters().is_host_connected[source.host.port].Get() ||
            !fabric.IsAlive(config.id));
  };
  const bool has_loss =
      GetPermits(fabric, config.id).is_moving() || std::ranges::any_of(lost_sources, can_reply);
  std::set<SourcePermits::Entry> entries;
  for (const auto& prefixes : {lost_sources, ListLostSources(next, config.addresses)}) {
    for (const auto& [address, length, host] : prefixes) {
      if (host.rack != config.id) continue;
      entries.insert({address, static_cast<uint16_t>(length), host.port});
    }
  }
  if (entries.empty()) return has_loss;
  SwitchCounters& counters = fabric.GetSharedState(config.id).counters();
  SourcePermits& permits = counters.source_permits;
  for (size_t index = 0; index < permits.entry_count.Get(); ++index) {
    const SourcePermits::Entry entry = permits.entries[index].Get();
    if (entry.port < config.host_ports.size() &&
        !permits.IsRevoked(entry.port, counters.host_ports[entry.port].GetReadSize())) {
      entries.insert(entry);
    }
  }
  WriteEntries(std::move(entries), permits);
  if (!permits.is_moving()) permits.step_count.Add();
  return has_loss;
}

void EndPrefixMoves(const Fabric& fabric) {
  std::vector<HostLocation> hosts;
  for (const SwitchId id : fabric.local_switches()) {
    SourcePermits& permits = GetPermits(fabric, id);
    if (!permits.is_moving()) continue;
    permits.step_count.Add();
    if (fabric.GetProcessStatus(id).state != SwitchState::kRunning) continue;
    for (size_t port = 0; port < fabric.topology().switches[id].host_ports.size(); ++port) {
      if (permits.HasPort(port)) hosts.push_back({id, static_cast<HostPortIndex>(port)});
    }
  }
  // A later end only prolongs a permit, so the timeout is no failure.
  static_cast<void>(WaitUntil(kInputEndTimeout, [&] {
    return std::ranges::all_of(hosts, [&](HostLocation host) {
      return GetPermits(fabric, host.rack).HasInputEnd(host.port);
    });
  }));
}

}  // namespace suvi
