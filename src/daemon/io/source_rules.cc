#include "daemon/io/source_rules.h"

#include <linux/fib_rules.h>
#include <net/if.h>
#include <netinet/in.h>

#include <array>
#include <system_error>

#include "daemon/io/route_socket.h"

namespace suvi {
namespace {

// Marks the rules as Suvi's. Linux ignores the value, and no routing daemon has it.
constexpr uint8_t kRuleProtocol = 83;
// Of the rule for a prefix of length 0. Longer prefixes precede it, and the rule for the main table
// precedes all. The kernel's rule for that has 32766.
constexpr uint32_t kLastRulePriority = 32733;
constexpr uint32_t kBlockingRulePriority = 32603;
constexpr uint32_t kNoDeviceGroup = UINT32_MAX;

struct Rule {
  static Rule MakeMainRule(IpAddress address) {
    return {RT_TABLE_MAIN, {address.GetFirstOfPrefix(0), 0}};
  }
  auto operator<=>(const Rule&) const = default;

  uint32_t table = RT_TABLE_MAIN;
  IpPrefix source;
  // The table then only names the device.
  bool is_blocking = false;
};

// `type` is RTM_NEWRULE or RTM_DELRULE. It is no error if the rule is in that state already.
void ChangeRule(uint16_t type, const Rule& rule) try {
  const bool is_main = rule.table == RT_TABLE_MAIN;
  const auto [address, length] = rule.source;
  RouteSocket().SendRequest(
      type, NLM_F_ACK | (type == RTM_NEWRULE ? NLM_F_CREATE | NLM_F_EXCL : 0),
      NetlinkRequest(fib_rule_hdr{.family = GetAddressFamily(address),
                                  .src_len = static_cast<uint8_t>(length),
                                  .action = static_cast<uint8_t>(
                                      rule.is_blocking ? FR_ACT_UNREACHABLE : FR_ACT_TO_TBL)})
          .AddAttribute(FRA_PRIORITY,
                        rule.is_blocking
                            ? kBlockingRulePriority
                            : kLastRulePriority - (is_main ? address.bit_count() + 1 : length))
          .AddAttribute(FRA_TABLE, rule.table)
          .AddAddress(FRA_SRC, address)
          .AddAttribute(FRA_SUPPRESS_IFGROUP, is_main ? kPortDeviceGroup : kNoDeviceGroup)
          .AddAttribute(FRA_PROTOCOL, kRuleProtocol));
} catch (const std::system_error& error) {
  if (error.code().value() != EEXIST && error.code().value() != ENOENT) throw;
}

std::set<Rule> ListRules() try {
  std::set<Rule> rules;
  for (const auto& entry : RouteSocket().RequestDump(RTM_GETRULE, fib_rule_hdr{})) {
    if (ReadAttribute<fib_rule_hdr, uint8_t>(entry, FRA_PROTOCOL) != kRuleProtocol) continue;
    fib_rule_hdr header{};
    std::memcpy(&header, entry.data(), sizeof header);
    rules.insert({ReadAttribute<fib_rule_hdr, uint32_t>(entry, FRA_TABLE),
                  {ReadAddress<fib_rule_hdr>(entry, FRA_SRC, header.family), header.src_len},
                  header.action == FR_ACT_UNREACHABLE});
  }
  return rules;
} catch (const std::system_error& error) {
  // A kernel without CONFIG_IP_MULTIPLE_TABLES has no rules.
  if (error.code().value() != EOPNOTSUPP) throw;
  return {};
}

}  // namespace

void SetSourceRules(int device_index, const std::set<IpPrefix>& sources) {
  const uint32_t table = GetPortTable(device_index);
  std::set<Rule> main_rules;
  for (const IpPrefix& source : sources) {
    const auto [main_rule, is_new] = main_rules.insert(Rule::MakeMainRule(source.address));
    if (is_new) ChangeRule(RTM_NEWRULE, *main_rule);
    ChangeRule(RTM_NEWRULE, {table, source});
  }
  for (const Rule& rule : ListRules()) {
    if (rule.table == table && (rule.is_blocking || !sources.contains(rule.source)))
      ChangeRule(RTM_DELRULE, rule);
  }
  RemoveUnusedSourceRules();
}

void SetBlockedSources(int device_index, const std::set<IpPrefix>& sources) {
  const uint32_t table = GetPortTable(device_index);
  for (const Rule& rule : ListRules()) {
    if (rule.table == table && rule.is_blocking) ChangeRule(RTM_DELRULE, rule);
  }
  for (const IpPrefix& source : sources) ChangeRule(RTM_NEWRULE, {table, source, true});
}

void RemoveUnusedSourceRules() {
  for (const Rule& rule : ListRules()) {
    std::array<char, IF_NAMESIZE> name{};
    if (rule.table != RT_TABLE_MAIN &&
        if_indextoname(rule.table - kFirstPortTable, name.data()) == nullptr) {
      ChangeRule(RTM_DELRULE, rule);
    }
  }
  // The list is read again, because `suvi down` deletes a namespace's devices concurrently.
  const std::set<Rule> rules = ListRules();
  if (std::ranges::all_of(rules, [](const Rule& rule) { return rule.table == RT_TABLE_MAIN; })) {
    for (const Rule& rule : rules) ChangeRule(RTM_DELRULE, rule);
  }
}

}  // namespace suvi
