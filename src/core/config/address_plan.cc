#include "core/config/address_plan.h"

#include <algorithm>

namespace suvi {
namespace {

bool PrecedesPrefix(const HostPrefix& first, const HostPrefix& second) {
  return first.length != second.length ? first.length > second.length
                                       : first.address < second.address;
}

// Returns the length of the shortest prefix that can hold `address`; over 128 if none can.
int GetMinPrefixLength(const AddressPlan& plan, IpAddress address) {
  if (!IsRoutable(address)) return 129;
  const IpPrefix fabric = address.is_ipv4() ? IpPrefix{plan.network, plan.GetFabricPrefixLength()}
                                            : plan.GetIpv6FabricPrefix();
  return fabric.Contains(address) ? fabric.length : 0;
}

}  // namespace

std::optional<HostLocation> AddressPlan::FindIpv6Host(IpAddress address) const {
  if (!IsInRackSubnet(address) || address.low == kGatewayInterfaceId) return std::nullopt;
  const uint64_t index = address.high - network6.address.high;
  const auto rack = static_cast<RackId>(index >> GetPortBitCount());
  const uint64_t port = index - (uint64_t{rack} << GetPortBitCount());
  if (port >= GetHostCount(rack)) return std::nullopt;
  return HostLocation{rack, static_cast<HostPortIndex>(port)};
}

bool AddressPlan::AddSource(HostPrefix source) {
  const auto position = std::ranges::lower_bound(
      sources, source, [](const HostPrefix& first, const HostPrefix& second) {
        return first.host != second.host ? first.host < second.host : PrecedesPrefix(first, second);
      });
  if (position != sources.end() && *position == source) return false;
  sources.insert(position, source);
  return true;
}

bool AddressPlan::IsSourcePermitted(HostLocation host, IpAddress address) const {
  if (FindOwner(address) == host) return true;
  if (IsInRackSubnet(address)) return false;
  const int min_length = GetMinPrefixLength(*this, address);
  return std::any_of(std::ranges::lower_bound(sources, host, {}, &HostPrefix::host),
                     std::ranges::upper_bound(sources, host, {}, &HostPrefix::host),
                     [&](const HostPrefix& source) {
                       return source.length >= min_length && source.prefix().Contains(address);
                     });
}

bool AddressPlan::AddPrefix(HostPrefix prefix) {
  const auto position = std::lower_bound(prefixes.begin(), prefixes.end(), prefix, PrecedesPrefix);
  if (position != prefixes.end() && !PrecedesPrefix(prefix, *position)) return false;
  prefixes.insert(position, prefix);
  return true;
}

std::optional<HostLocation> AddressPlan::FindPrefixOwner(IpAddress address) const {
  const int min_length = GetMinPrefixLength(*this, address);
  // Two binary searches for each prefix length that is in use.
  for (auto begin = prefixes.begin(); begin != prefixes.end() && begin->length >= min_length;) {
    const HostPrefix key{address.GetFirstOfPrefix(begin->length), begin->length};
    const auto end = std::partition_point(
        begin, prefixes.end(), [&](const HostPrefix& entry) { return entry.length == key.length; });
    const auto match = std::lower_bound(begin, end, key, PrecedesPrefix);
    if (match != end && match->address == key.address) return match->host;
    begin = end;
  }
  return std::nullopt;
}

}  // namespace suvi
