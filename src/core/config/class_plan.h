// Assigns each packet its traffic class. The ToR, a TAP device's steering and the traffic hosts all
// use this one definition.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/traffic_class.h"
#include "core/wire/flow_hash.h"

namespace suvi {

inline constexpr size_t kDscpCount = 64;

// Both ends are included.
template <typename Value>
struct ValueRange {
  auto operator<=>(const ValueRange&) const = default;

  Value first{};
  Value last{};
};

// Matches a packet if its source or its destination has one of `addresses` and one of `ports`, so
// both directions of a connection share a class. An empty list matches any value. The lists are
// ascending and disjoint.
struct ClassRule {
  bool operator==(const ClassRule&) const = default;
  [[nodiscard]] bool Matches(const FlowKey& key) const;

  TrafficClass traffic_class = kDefaultClass;
  // Zero matches any protocol, and ICMP matches ICMPv6 too.
  uint8_t protocol = 0;
  std::vector<ValueRange<IpAddress>> addresses;
  // None holds port 0. So a rule with ports matches no fragment, not even the first, and all
  // fragments of a datagram share a class.
  std::vector<ValueRange<uint16_t>> ports;
};

struct ClassPlan {
  // These bound the time for each packet, and the size of a TAP device's steering program.
  static constexpr size_t kMaxRuleCount = 32;
  // Of addresses and ports, in all rules together.
  static constexpr size_t kMaxRangeCount = 512;

  static constexpr std::array<TrafficClass, kDscpCount> GetDefaultDscpClasses() {
    std::array<TrafficClass, kDscpCount> classes{};
    for (uint8_t dscp = 0; dscp < kDscpCount; ++dscp) classes[dscp] = GetDefaultTrafficClass(dscp);
    return classes;
  }

  bool operator==(const ClassPlan&) const = default;

  // The first rule that matches decides, and otherwise `dscp`, which must be below kDscpCount.
  [[nodiscard]] TrafficClass Classify(uint8_t dscp, const FlowKey& key) const {
    for (const ClassRule& rule : rules) {
      if (rule.Matches(key)) return rule.traffic_class;
    }
    return dscp_classes[dscp];
  }
  [[nodiscard]] TrafficClass Classify(IpPacket packet) const {
    return rules.empty() ? dscp_classes[packet.dscp()]
                         : Classify(packet.dscp(), GetFlowKey(packet));
  }
  // A frame in which ParseIpFrame finds no packet, such as ARP, is in the control class.
  [[nodiscard]] TrafficClass ClassifyFrame(Bytes frame) const;

  std::array<TrafficClass, kDscpCount> dscp_classes = GetDefaultDscpClasses();
  // By ascending class.
  std::vector<ClassRule> rules;
  MinimumShares minimum_shares = kDefaultMinimumShares;
};

// Accepts 0 to 63, and the names DF, BE, LE, CS0 to CS7, AF11 to AF43, VA and EF in any letter
// case. Throws InputError.
uint8_t ParseDscp(std::string_view text);

}  // namespace suvi
