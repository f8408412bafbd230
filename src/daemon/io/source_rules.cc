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
// The source rules follow, longest prefix first. The kernel's rule for the main table has 32766.
constexpr uint32_t kMainRulePriority = 32700;
constexpr uint32_t kNoDeviceGroup = UINT32_MAX;

struct Rule {
  auto operator<=>(const Rule&) const = default;

  uint32_t table = RT_TABLE_MAIN;
  SourcePrefix source;
};

// `type` is RTM_NEWRULE or RTM_DELRULE. It is no error if the rule is in that state already.
void ChangeRule(uint16_t type, const Rule& rule) try {
  struct Attribute {
    Attribute(uint16_t attribute_type, uint32_t attribute_value)
        : header{RTA_LENGTH(sizeof value), attribute_type}, value(attribute_value) {}

    rtattr header;
    uint32_t value;
  };
  struct Request {
    fib_rule_hdr header;
    std::array<Attribute, 4> attributes;
    rtattr protocol_header = {RTA_LENGTH(sizeof protocol), FRA_PROTOCOL};
    uint8_t protocol = kRuleProtocol;
    std::array<uint8_t, 3> padding{};
  };
  const bool is_main = rule.table == RT_TABLE_MAIN;
  const Request request{
      .header = {.family = AF_INET,
                 .src_len = static_cast<uint8_t>(rule.source.length),
                 .action = FR_ACT_TO_TBL},
      .attributes = {{{FRA_PRIORITY, kMainRulePriority + (is_main ? 0 : 33 - rule.source.length)},
                      {FRA_TABLE, rule.table},
                      {FRA_SRC, htonl(rule.source.address)},
                      {FRA_SUPPRESS_IFGROUP, is_main ? kPortDeviceGroup : kNoDeviceGroup}}}};
  RouteSocket().SendRequest(type, NLM_F_ACK | (type == RTM_NEWRULE ? NLM_F_CREATE | NLM_F_EXCL : 0),
                            request);
} catch (const std::system_error& error) {
  if (error.code().value() != EEXIST && error.code().value() != ENOENT) throw;
}

std::set<Rule> ListRules() try {
  std::set<Rule> rules;
  for (const auto& entry :
       RouteSocket().RequestDump(RTM_GETRULE, fib_rule_hdr{.family = AF_INET})) {
    if (ReadAttribute<fib_rule_hdr, uint8_t>(entry, FRA_PROTOCOL) != kRuleProtocol) continue;
    const auto address = ReadAttribute<fib_rule_hdr, uint32_t>(entry, FRA_SRC);
    rules.insert({ReadAttribute<fib_rule_hdr, uint32_t>(entry, FRA_TABLE),
                  {ntohl(address), std::to_integer<int>(entry[offsetof(fib_rule_hdr, src_len)])}});
  }
  return rules;
} catch (const std::system_error& error) {
  // A kernel without CONFIG_IP_MULTIPLE_TABLES has no rules.
  if (error.code().value() != EOPNOTSUPP) throw;
  return {};
}

}  // namespace

void SetSourceRules(int device_index, const std::set<SourcePrefix>& sources) {
  const uint32_t table = GetPortTable(device_index);
  if (!sources.empty()) ChangeRule(RTM_NEWRULE, {});
  for (const SourcePrefix& source : sources) ChangeRule(RTM_NEWRULE, {table, source});
  for (const Rule& rule : ListRules()) {
    if (rule.table == table && !sources.contains(rule.source)) ChangeRule(RTM_DELRULE, rule);
  }
  RemoveUnusedSourceRules();
}

void RemoveUnusedSourceRules() {
  for (const Rule& rule : ListRules()) {
    std::array<char, IF_NAMESIZE> name{};
    if (rule != Rule() && if_indextoname(rule.table - kFirstPortTable, name.data()) == nullptr) {
      ChangeRule(RTM_DELRULE, rule);
    }
  }
  // The list is read again, because `suvi down` deletes a namespace's devices concurrently.
  if (ListRules() == std::set<Rule>{Rule()}) ChangeRule(RTM_DELRULE, {});
}

}  // namespace suvi
