#include "management/topology/name_index.h"

#include "core/config/values.h"

namespace suvi {

NameIndex::NameIndex(const Topology& topology) : topology_(topology) {
  switch_ids_.reserve(topology.switches.size());
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    switch_ids_.emplace(ToLower(topology.switches[id].name), id);
  }
}

std::optional<SwitchId> NameIndex::FindSwitch(std::string_view name) const {
  const auto entry = switch_ids_.find(ToLower(Trim(name)));
  return entry == switch_ids_.end() ? std::nullopt : std::optional(entry->second);
}

SwitchId NameIndex::GetSwitch(std::string_view name) const {
  if (const std::optional<SwitchId> id = FindSwitch(name)) return *id;
  throw InputError(fmt::format("unknown switch {}; the switches are {} to {}", Quote(name),
                               topology_.switches.front().name, topology_.switches.back().name));
}

LinkReference NameIndex::GetLink(std::string_view name) const {
  const auto [from_name, to_name] = SplitLinkName(name);
  const SwitchId from = GetSwitch(from_name);
  const SwitchId to = GetSwitch(to_name);
  if (const std::optional<uint32_t> index = FindLink(topology_, from, to)) {
    return {from, to, *index};
  }
  throw InputError(fmt::format("no link joins {} and {}", from_name, to_name));
}

HostIndex NameIndex::GetHost(std::string_view name) const {
  const AddressPlan& addresses = topology_.addresses;
  const std::string lower_name = ToLower(Trim(name));
  const bool is_ipv6 = name.find(':') != std::string_view::npos;
  if (!is_ipv6 && !lower_name.empty() && lower_name[0] >= 'a' && lower_name[0] <= 'z') {
    for (HostIndex host = 0; host < addresses.host_count(); ++host) {
      if (GetHostName(topology_, host) == lower_name) return host;
    }
    throw InputError(fmt::format("expected a host's index, address or name, got {}", Quote(name)));
  }
  if (!is_ipv6 && name.find('.') == std::string_view::npos) {
    return addresses.GetHostIndex(GetHostLocation(topology_, ParseInteger(name, 0, UINT32_MAX)));
  }
  const std::optional<HostLocation> host = addresses.FindHost(ParseIpAddress(name));
  if (!host) throw InputError(fmt::format("no host has the address {}", Quote(name)));
  return addresses.GetHostIndex(*host);
}

std::array<std::string_view, 2> SplitLinkName(std::string_view name) {
  const size_t colon = name.find(':');
  if (colon != std::string_view::npos && colon == name.rfind(':')) {
    const std::array ends = {Trim(name.substr(0, colon)), Trim(name.substr(colon + 1))};
    if (!ends[0].empty() && !ends[1].empty()) return ends;
  }
  throw InputError(fmt::format("expected a link as SWITCH:SWITCH, got {}", Quote(name)));
}

std::string FormatLinkName(const Topology& topology, SwitchId from, SwitchId to) {
  return fmt::format("{}:{}", topology.switches[from].name, topology.switches[to].name);
}

}  // namespace suvi
