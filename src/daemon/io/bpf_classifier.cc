#include "daemon/io/bpf_classifier.h"

#include <algorithm>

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

// Adds to `target` whether `variable` is outside all `ranges`, unless there is none.
template <typename Value>
Program AddListMiss(uint8_t target, int variable, const std::vector<ValueRange<Value>>& ranges) {
  if (ranges.empty()) return {};
  Program program = Join({LoadVariable(kValue, variable), Compute(BPF_MOV, kListMiss, -1)});
  for (const auto& [first, last] : ranges) {
    Append(program,
           {Combine(BPF_MOV, BPF_REG_4, kValue), Compute32(BPF_SUB, BPF_REG_4, first),
            Compute32(BPF_MOV, BPF_REG_5, last - first), Combine(BPF_SUB, BPF_REG_5, BPF_REG_4),
            Combine(BPF_AND, kListMiss, BPF_REG_5)});
  }
  return Join({program, Combine(BPF_OR, target, kListMiss)});
}

Program ApplyRule(const ClassRule& rule, uint8_t target) {
  std::vector<ValueRange<Ipv4Address>> ranges;
  for (const auto& [first, last] : rule.addresses) ranges.push_back({first.ipv4(), last.ipv4()});
  Program program = Compute(BPF_MOV, kRuleMiss, -1);
  for (const auto& [address, port] :
       {std::pair(kSource, kSourcePort), std::pair(kDestination, kDestinationPort)}) {
    Append(program,
           {Compute(BPF_MOV, kEndMiss, 0), AddListMiss(kEndMiss, address, ranges),
            AddListMiss(kEndMiss, port, rule.ports), Combine(BPF_AND, kRuleMiss, kEndMiss)});
  }
  if (rule.protocol != 0) {
    Append(program, {AddListMiss<uint8_t>(kRuleMiss, kProtocol, {{rule.protocol, rule.protocol}})});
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

Program Classify(const ClassPlan& classes, uint8_t target) {
  static_assert(kTrafficClassCount == 4);
  Program program = Join({LoadVariable(kValue, kTypeOfService), Compute(BPF_RSH, kValue, 2),
                          Compute(BPF_MOV, target, 0), AddDscpClassBit(classes, 0, target),
                          AddDscpClassBit(classes, 1, target)});
  // The first rule that matches decides.
  std::for_each(classes.rules.rbegin(), classes.rules.rend(),
                [&](const ClassRule& rule) { Append(program, {ApplyRule(rule, target)}); });
  return Join({program, Compute(BPF_AND, target, kTrafficClassCount - 1)});
}

}  // namespace suvi::bpf
