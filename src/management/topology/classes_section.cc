#include "management/topology/classes_section.h"

#include <netinet/in.h>

#include <cmath>
#include <numeric>
#include <utility>

#include "core/config/values.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

using AddressRange = ValueRange<IpAddress>;

// Accepts "N" and "N-M".
template <typename Value>
ValueRange<Value> ParseRange(std::string_view text, Value minimum, Value maximum) {
  const size_t dash = text.find('-', 1);
  const auto first = static_cast<Value>(ParseInteger(text.substr(0, dash), minimum, maximum));
  if (dash == std::string_view::npos) return {first, first};
  return {first, static_cast<Value>(ParseInteger(text.substr(dash + 1), first, maximum))};
}

// `range` begins no earlier than `previous`.
bool CanMerge(ValueRange<uint16_t> previous, ValueRange<uint16_t> range) {
  return range.first <= previous.last + 1;
}

bool CanMerge(AddressRange previous, AddressRange range) {
  return range.first <= previous.last || range.first.value() == previous.last.value() + 1;
}

template <typename Value>
void MergeRanges(std::vector<ValueRange<Value>>& ranges) {
  std::ranges::sort(ranges);
  std::vector<ValueRange<Value>> merged_ranges;
  for (const ValueRange<Value>& range : ranges) {
    if (!merged_ranges.empty() && CanMerge(merged_ranges.back(), range)) {
      merged_ranges.back().last = std::max(merged_ranges.back().last, range.last);
    } else {
      merged_ranges.push_back(range);
    }
  }
  ranges = std::move(merged_ranges);
}

// No routable IPv6 address is in ::/64. A range leaves that out, since it holds the IPv4 addresses.
AddressRange ParseAddressRange(std::string_view text) {
  const auto [address, length] = ParseIpPrefix(text);
  const IpAddress last = address.GetLastOfPrefix(length);
  if (address.is_ipv4()) return {address, last};
  if (last.high == 0) {
    throw InputError(fmt::format("{} holds no address that a router may forward", Quote(text)));
  }
  return {std::max(address, IpAddress::FromHalves(1, 0)), last};
}

uint8_t ParseProtocol(std::string_view text) {
  static const std::map<std::string, uint8_t> values_by_name = {
      {"icmp", IPPROTO_ICMP}, {"tcp", IPPROTO_TCP}, {"udp", IPPROTO_UDP}, {"sctp", IPPROTO_SCTP}};
  const std::string name = ToLower(Trim(text));
  if (name.empty() || name.front() < 'a') return ParseInteger(text, 1, UINT8_MAX);
  const auto entry = values_by_name.find(name);
  if (entry == values_by_name.end()) {
    throw InputError(
        fmt::format("expected tcp, udp, sctp, icmp or a protocol number, got {}", Quote(text)));
  }
  return entry->second;
}

// A share of zero would let higher classes starve the class.
uint8_t ParseShare(std::string_view text, TrafficClass traffic_class) {
  const double percentage = ParseFraction(text) * 100;
  const double minimum = traffic_class == kControlClass ? 0 : 1;
  if (std::abs(percentage - std::round(percentage)) > 1e-9 || std::round(percentage) < minimum) {
    throw InputError(
        fmt::format("expected a whole percentage of at least {}%, got {}", minimum, Quote(text)));
  }
  return std::lround(percentage);
}

// Accepts a host's index, address or name, or a range of indexes.
void AddHosts(std::string_view text, const Topology& topology, const NameIndex& names,
              std::vector<AddressRange>& addresses) {
  const AddressPlan& plan = topology.addresses;
  ValueRange<HostIndex> hosts;
  if (text.find_first_not_of("0123456789- ") == std::string_view::npos) {
    hosts = ParseRange<HostIndex>(text, 0, UINT32_MAX);
  } else {
    hosts.first = hosts.last = names.GetHost(text);
  }
  const HostLocation first = GetHostLocation(topology, hosts.first);
  const HostLocation last = GetHostLocation(topology, hosts.last);
  const auto add_ports = [&](HostLocation first_host, HostLocation last_host) {
    addresses.push_back({plan.GetHostAddress(first_host), plan.GetHostAddress(last_host)});
    if (!plan.has_ipv6()) return;
    const IpPrefix last_prefix = plan.GetPortPrefix(last_host);
    addresses.push_back({plan.GetPortPrefix(first_host).address,
                         last_prefix.address.GetLastOfPrefix(last_prefix.length)});
  };
  if (!plan.host_indexes.empty()) {
    for (HostIndex host = hosts.first; host <= hosts.last; ++host) {
      add_ports(GetHostLocation(topology, host), GetHostLocation(topology, host));
    }
    return;
  }
  for (RackId rack = first.rack; rack <= last.rack; ++rack) {
    const HostPortIndex first_port = rack == first.rack ? first.port : 0;
    const HostPortIndex last_port = rack == last.rack ? last.port : plan.GetHostCount(rack) - 1;
    add_ports({rack, first_port}, {rack, last_port});
  }
}

// Only the family with more addresses counts, so that network6 takes no file past the limit.
size_t CountRanges(const ClassRule& rule) {
  const size_t ipv4_count = std::ranges::count_if(
      rule.addresses, [](const AddressRange& range) { return range.first.is_ipv4(); });
  return std::max(ipv4_count, rule.addresses.size() - ipv4_count) + rule.ports.size();
}

// `range_count` is that of the earlier rules, and includes this one's on return.
ClassRule ReadRule(const YamlValue& item, const Topology& topology, TrafficClass traffic_class,
                   size_t& range_count) {
  const YamlMap map(item, {"hosts", "prefixes", "protocol", "ports"});
  const NameIndex names(topology);
  ClassRule rule{.traffic_class = traffic_class,
                 .protocol = map.ParseOptional("protocol", ParseProtocol).value_or(0)};
  const auto check_range_count = [&] {
    MergeRanges(rule.addresses);
    MergeRanges(rule.ports);
    if (range_count + CountRanges(rule) <= ClassPlan::kMaxRangeCount) return;
    item.Fail(fmt::format("the rules may have at most {} ranges of addresses and ports in all",
                          ClassPlan::kMaxRangeCount));
  };
  // An empty value would match every packet, which its author cannot have meant.
  map.RequireValues();
  for (const YamlValue& host : map.GetList("hosts")) {
    host.Parse([&](std::string_view text) { AddHosts(text, topology, names, rule.addresses); });
    if (rule.addresses.size() > 2 * kMaxRackCount * kMaxHostsPerRack) check_range_count();
  }
  for (const YamlValue& entry : map.GetList("prefixes")) {
    rule.addresses.push_back(entry.Parse(ParseAddressRange));
  }
  for (const YamlValue& entry : map.GetList("ports")) {
    rule.ports.push_back(entry.Parse(ParseRange<uint16_t>, 1, UINT16_MAX));
  }
  if (rule.protocol == 0 && rule.addresses.empty() && rule.ports.empty()) {
    item.Fail("expected hosts, prefixes, protocol or ports");
  }
  if (rule.protocol != 0 && !rule.ports.empty() && !HasPorts(rule.protocol)) {
    map.Get("ports").Fail(fmt::format("protocol {} has no ports", map.Get("protocol").GetText()));
  }
  check_range_count();
  range_count += CountRanges(rule);
  return rule;
}

// A range of hosts is written as `hosts` until `plan` has IPv6, so that it extends to a network6.
std::string FormatRule(const ClassRule& rule, const AddressPlan& plan) {
  std::vector<std::string> prefixes;
  std::vector<HostIndex> hosts;
  for (const auto& [first, last] : rule.addresses) {
    const std::optional<HostLocation> first_host = plan.FindHost(first);
    const std::optional<HostLocation> last_host = plan.FindHost(last);
    if (!plan.has_ipv6() && first_host && last_host && first_host->rack == last_host->rack) {
      for (HostLocation host = *first_host; host <= *last_host; ++host.port)
        hosts.push_back(plan.GetHostIndex(host));
      continue;
    }
    for (IpAddress address = first == IpAddress::FromHalves(1, 0) && last.high > 1 ? IpAddress()
                                                                                   : first;
         ;) {
      int length = 0;
      while (address.GetFirstOfPrefix(length) != address ||
             address.GetLastOfPrefix(length) > last) {
        ++length;
      }
      prefixes.push_back(FormatIpPrefix({address, length}));
      if (address.GetLastOfPrefix(length) == last) break;
      address = IpAddress::FromValue(address.GetLastOfPrefix(length).value() + 1);
    }
  }
  std::vector<std::string> ports;
  ports.reserve(rule.ports.size());
  for (const auto& [first, last] : rule.ports) {
    ports.push_back(first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last));
  }
  std::vector<std::string> fields;
  if (!hosts.empty()) fields.push_back(fmt::format("hosts: [{}]", fmt::join(hosts, ", ")));
  if (!prefixes.empty()) fields.push_back(fmt::format("prefixes: [{}]", fmt::join(prefixes, ", ")));
  if (rule.protocol != 0) fields.push_back(fmt::format("protocol: {}", rule.protocol));
  if (!ports.empty()) fields.push_back(fmt::format("ports: [{}]", fmt::join(ports, ", ")));
  return fmt::format("{{{}}}", fmt::join(fields, ", "));
}

}  // namespace

void ReadClasses(Topology& topology, const YamlMap& root) {
  const YamlValue* section = root.Find("classes");
  if (section == nullptr) return;
  const auto& names = kTrafficClassNames;
  const YamlMap classes(*section, {names[0], names[1], names[2], names[3]});
  ClassPlan& plan = topology.classes;
  std::array<bool, kDscpCount> is_listed{};
  size_t range_count = 0;
  for (TrafficClass traffic_class = 0; traffic_class < kTrafficClassCount; ++traffic_class) {
    const YamlValue* value = classes.Find(names[traffic_class]);
    if (value == nullptr) continue;
    const YamlMap entry(*value, {"dscp", "min_share", "match"});
    if (entry.Find("dscp") != nullptr) {
      std::ranges::replace(plan.dscp_classes, traffic_class, kDefaultClass);
    }
    for (const YamlValue& item : entry.GetList("dscp")) {
      const uint8_t dscp = item.Parse(ParseDscp);
      if (std::exchange(is_listed[dscp], true)) item.Fail(item.GetText() + " is listed twice");
      plan.dscp_classes[dscp] = traffic_class;
    }
    uint8_t& share = plan.minimum_shares[traffic_class];
    share = entry.ParseOptional("min_share", ParseShare, traffic_class).value_or(share);
    for (const YamlValue& item : entry.GetList("match")) {
      if (plan.rules.size() == ClassPlan::kMaxRuleCount) {
        item.Fail(fmt::format("there may be at most {} rules", ClassPlan::kMaxRuleCount));
      }
      plan.rules.push_back(ReadRule(item, topology, traffic_class, range_count));
    }
  }
  const int total = std::accumulate(plan.minimum_shares.begin(), plan.minimum_shares.end(), 0);
  if (total > 100) {
    section->Fail(fmt::format("the values of min_share, {}%, add up to more than 100%",
                              fmt::join(plan.minimum_shares, "%, ")));
  }
}

std::string FormatClass(const ClassPlan& plan, TrafficClass traffic_class,
                        const AddressPlan& addresses) {
  // The default class has what no other lists.
  std::string text = "{";
  if (traffic_class != kDefaultClass) {
    std::vector<size_t> values;
    for (size_t dscp = 0; dscp < kDscpCount; ++dscp) {
      if (plan.dscp_classes[dscp] == traffic_class) values.push_back(dscp);
    }
    text += fmt::format("dscp: [{}], ", fmt::join(values, ", "));
  }
  text += fmt::format("min_share: {}%", plan.minimum_shares[traffic_class]);
  std::vector<std::string> rules;
  for (const ClassRule& rule : plan.rules) {
    if (rule.traffic_class == traffic_class) rules.push_back(FormatRule(rule, addresses));
  }
  if (!rules.empty()) text += fmt::format(", match: [{}]", fmt::join(rules, ", "));
  return text + "}";
}

std::string FormatClassesSection(const ClassPlan& plan, const AddressPlan& addresses) {
  if (plan == ClassPlan()) return "";
  std::string text = "classes:\n";
  for (TrafficClass traffic_class = 0; traffic_class < kTrafficClassCount; ++traffic_class) {
    text += fmt::format("  {}: {}\n", kTrafficClassNames[traffic_class],
                        FormatClass(plan, traffic_class, addresses));
  }
  return text;
}

}  // namespace suvi
