#include "daemon/io/bpf_classifier.h"

#include <netinet/in.h>

#include <algorithm>
#include <tuple>

namespace suvi::bpf {
namespace {

// The sign bit of these registers is set if the packet does not match.
constexpr uint8_t kRuleMiss = BPF_REG_0;
constexpr uint8_t kEndMiss = BPF_REG_1;
constexpr uint8_t kListMiss = BPF_REG_2;
constexpr uint8_t kValue = BPF_REG_3;

void Append(Program& program, std::initializer_list<Program> parts) {
  std::ranges::copy(Join(parts), std::back_inserter(program));
}

// Sets the sign bit of register 5 unless register 4, which it overwrites, is within the range.
Program TestRange(uint32_t first, uint32_t last) {
  return Join({Compute32(BPF_SUB, BPF_REG_4, first), Compute32(BPF_MOV, BPF_REG_5, last - first),
               Combine(BPF_SUB, BPF_REG_5, BPF_REG_4)});
}

// Sets kListMiss to whether `variable` is outside all `ranges`.
Program TestList(int variable, const std::vector<ValueRange<uint32_t>>& ranges) {
  Program program = Join({LoadVariable(kValue, variable), Compute(BPF_MOV, kListMiss, -1)});
  for (const auto& [first, last] : ranges) {
    Append(program, {Combine(BPF_MOV, BPF_REG_4, kValue), TestRange(first, last),
                     Combine(BPF_AND, kListMiss, BPF_REG_5)});
  }
  return program;
}

// Clears kListMiss if the IPv6 address in `words` is within `range`. That is cut into pieces with
// equal leading words, a range of one word, and any further words. A prefix is one piece.
Program TestIpv6Range(int words, ValueRange<IpAddress> range) {
  Program program;
  for (IpAddress first = range.first;;) {
    int index = 0;
    while (first.GetFirstOfPrefix(32 * (index + 1)) != first ||
           first.GetLastOfPrefix(32 * (index + 1)) > range.last) {
      ++index;
    }
    IpAddress last = std::min(range.last, first.GetLastOfPrefix(32 * index));
    if (last.GetLastOfPrefix(32 * (index + 1)) != last) {
      last = IpAddress::FromValue(last.GetFirstOfPrefix(32 * (index + 1)).value() - 1);
    }
    Append(program, {LoadVariable(BPF_REG_4, words + index),
                     TestRange(GetAddressWord(first, index), GetAddressWord(last, index))});
    for (int leading = 0; leading < index; ++leading) {
      Append(program, {LoadVariable(BPF_REG_4, words + leading),
                       Compute32(BPF_XOR, BPF_REG_4, GetAddressWord(first, leading)),
                       Compute(BPF_NEG, BPF_REG_4, 0), Combine(BPF_OR, BPF_REG_5, BPF_REG_4)});
    }
    Append(program, {Combine(BPF_AND, kListMiss, BPF_REG_5)});
    if (last == range.last) return program;
    first = IpAddress::FromValue(last.value() + 1);
  }
}

// Sets kListMiss to whether the address is outside all `ranges`.
Program TestAddress(int variable, int words, const std::vector<ValueRange<IpAddress>>& ranges,
                    bool has_ipv6) {
  std::vector<ValueRange<uint32_t>> ipv4_ranges;
  Program ipv6_test = Join({LoadVariable(kValue, kIpv4Miss), Combine(BPF_OR, kListMiss, kValue)});
  for (const ValueRange<IpAddress>& range : ranges) {
    if (range.first.is_ipv4()) {
      ipv4_ranges.push_back({range.first.ipv4(), range.last.ipv4()});
    } else {
      Append(ipv6_test, {TestIpv6Range(words, range)});
    }
  }
  return Join({TestList(variable, ipv4_ranges), has_ipv6 ? ipv6_test : Program()});
}

Program ApplyRule(const ClassRule& rule, bool has_ipv6, uint8_t target) {
  std::vector<ValueRange<uint32_t>> ports;
  ports.reserve(rule.ports.size());
  for (const auto& [first, last] : rule.ports) ports.push_back({first, last});
  const Program add_miss = Combine(BPF_OR, kEndMiss, kListMiss);
  Program program = Compute(BPF_MOV, kRuleMiss, -1);
  for (const auto& [address, words, port] :
       {std::tuple(kSource, kSourceWords, kSourcePort),
        std::tuple(kDestination, kDestinationWords, kDestinationPort)}) {
    Append(program, {Compute(BPF_MOV, kEndMiss, 0)});
    if (!rule.addresses.empty()) {
      Append(program, {TestAddress(address, words, rule.addresses, has_ipv6), add_miss});
    }
    if (!ports.empty()) Append(program, {TestList(port, ports), add_miss});
    Append(program, {Combine(BPF_AND, kRuleMiss, kEndMiss)});
  }
  if (rule.protocol != 0) {
    std::vector<ValueRange<uint32_t>> protocols = {{rule.protocol, rule.protocol}};
    if (rule.protocol == IPPROTO_ICMP) protocols.push_back({IPPROTO_ICMPV6, IPPROTO_ICMPV6});
    Append(program, {TestList(kProtocol, protocols), Combine(BPF_OR, kRuleMiss, kListMiss)});
  }
  // The result is target * miss + class * (1 - miss). A mask from an arithmetic shift would make
  // newer verifiers follow both of its values.
  return Join({program, Compute(BPF_RSH, kRuleMiss, 63),
               Compute(BPF_XOR, target, rule.traffic_class), Combine(BPF_MUL, target, kRuleMiss),
               Compute(BPF_XOR, target, rule.traffic_class)});
}

// Adds one bit of the DSCP's class to `target`. kValue has the DSCP.
Program AddDscpClassBit(const ClassPlan& classes, int bit, uint8_t target) {
  uint64_t mask = 0;
  for (size_t dscp = 0; dscp < kDscpCount; ++dscp) {
    mask |= uint64_t{classes.dscp_classes[dscp] >> bit & 1U} << dscp;
  }
  return Join({LoadConstant(BPF_REG_4, mask), Combine(BPF_RSH, BPF_REG_4, kValue),
               Compute(BPF_AND, BPF_REG_4, 1), Compute(BPF_LSH, BPF_REG_4, bit),
               Combine(BPF_OR, target, BPF_REG_4)});
}

}  // namespace

Program Classify(const ClassPlan& classes, bool has_ipv6, uint8_t target) {
  static_assert(kTrafficClassCount == 4);
  Program program = Join({LoadVariable(kValue, kTypeOfService), Compute(BPF_RSH, kValue, 2),
                          Compute(BPF_MOV, target, 0), AddDscpClassBit(classes, 0, target),
                          AddDscpClassBit(classes, 1, target)});
  // The first rule that matches decides.
  std::for_each(classes.rules.rbegin(), classes.rules.rend(), [&](const ClassRule& rule) {
    Append(program, {ApplyRule(rule, has_ipv6, target)});
  });
  return Join({program, Compute(BPF_AND, target, kTrafficClassCount - 1)});
}

}  // namespace suvi::bpf
