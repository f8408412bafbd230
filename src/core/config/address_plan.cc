#include "core/config/address_plan.h"

#include <algorithm>

namespace suvi {
namespace {

bool PrecedesPrefix(const HostPrefix& first, const HostPrefix& second) {
  return first.length != second.length ? first.length > second.length
                                       : first.address < second.address;
}

}  // namespace

bool AddressPlan::AddPrefix(HostPrefix prefix) {
  const auto position = std::lower_bound(prefixes.begin(), prefixes.end(), prefix, PrecedesPrefix);
  if (position != prefixes.end() && !PrecedesPrefix(prefix, *position)) return false;
  prefixes.insert(position, prefix);
  return true;
}

std::optional<HostLocation> AddressPlan::FindPrefixOwner(Ipv4Address address) const {
  if (!IsUnicast(address) || IsLoopback(address)) return std::nullopt;
  const int fabric_length = GetFabricPrefixLength();
  const int min_length = (address & GetNetmask(fabric_length)) == network ? fabric_length : 0;
  // Two binary searches for each prefix length that is in use.
  for (auto begin = prefixes.begin(); begin != prefixes.end() && begin->length >= min_length;) {
    const HostPrefix key{address & GetNetmask(begin->length), begin->length};
    const auto end = std::partition_point(
        begin, prefixes.end(), [&](const HostPrefix& entry) { return entry.length == key.length; });
    const auto match = std::lower_bound(begin, end, key, PrecedesPrefix);
    if (match != end && match->address == key.address) return match->host;
    begin = end;
  }
  return std::nullopt;
}

}  // namespace suvi
