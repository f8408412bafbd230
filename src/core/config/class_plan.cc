#include "core/config/class_plan.h"

#include <netinet/in.h>

#include <map>

#include "core/config/values.h"

namespace suvi {
namespace {

template <typename Value>
bool IsEmptyOrContains(const std::vector<ValueRange<Value>>& ranges, Value value) {
  const auto range = std::ranges::lower_bound(ranges, value, {}, &ValueRange<Value>::last);
  return range != ranges.end() ? range->first <= value : ranges.empty();
}

// RFC 2474, 2597, 3246, 5865 and 8622.
std::map<std::string, uint8_t> ListDscpNames() {
  std::map<std::string, uint8_t> names = {{"df", 0}, {"be", 0}, {"le", 1}, {"va", 44}, {"ef", 46}};
  for (int precedence = 0; precedence <= 7; ++precedence) {
    names[fmt::format("cs{}", precedence)] = precedence * 8;
  }
  for (int precedence = 1; precedence <= 4; ++precedence) {
    for (int drop_level = 1; drop_level <= 3; ++drop_level) {
      names[fmt::format("af{}{}", precedence, drop_level)] = precedence * 8 + drop_level * 2;
    }
  }
  return names;
}

}  // namespace

bool ClassRule::Matches(const FlowKey& key) const {
  const auto matches_end = [&](IpAddress address, uint16_t port) {
    return IsEmptyOrContains(ports, port) && IsEmptyOrContains(addresses, address);
  };
  return (protocol == 0 || protocol == key.protocol ||
          (protocol == IPPROTO_ICMP && key.protocol == IPPROTO_ICMPV6)) &&
         (matches_end(key.destination, key.destination_port) ||
          matches_end(key.source, key.source_port));
}

TrafficClass ClassPlan::ClassifyFrame(Bytes frame) const {
  const std::optional<IpPacket> packet = ParseIpFrame(frame);
  return packet ? Classify(*packet) : kControlClass;
}

uint8_t ParseDscp(std::string_view text) {
  static const std::map<std::string, uint8_t> values_by_name = ListDscpNames();
  const std::string name = ToLower(Trim(text));
  if (name.empty() || name.front() < 'a') return ParseInteger(text, 0, kDscpCount - 1);
  const auto entry = values_by_name.find(name);
  if (entry == values_by_name.end()) {
    throw InputError(
        fmt::format("expected a DSCP value from 0 to 63 or a name such as CS1, AF41 or EF, got {}",
                    Quote(text)));
  }
  return entry->second;
}

}  // namespace suvi
