// Compiles a ClassPlan to eBPF.
#pragma once

#include "core/config/class_plan.h"
#include "daemon/io/bpf_program.h"

namespace suvi::bpf {

inline constexpr int kAddressWordCount = 4;

constexpr uint32_t GetAddressWord(IpAddress address, int index) {
  return static_cast<uint32_t>(address.value() >> 32 * (kAddressWordCount - 1 - index));
}

// The inputs, for StoreVariable. The ports are as in a FlowKey.
enum ClassifierVariable : int {
  kTypeOfService,
  kProtocol,
  kSource,
  kDestination,
  kSourcePort,
  kDestinationPort,
  // The rest are read only with `has_ipv6`. This is -1 for IPv6, and 0 for IPv4.
  kIpv4Miss,
  // The 32-bit words of the IPv6 addresses, or zeros.
  kSourceWords,
  kDestinationWords = kSourceWords + kAddressWordCount,
  kClassifierVariableCount = kDestinationWords + kAddressWordCount
};

// Sets register `target` as ClassPlan::Classify. Overwrites the registers 0 to 5. The code has no
// branch, so the verifier's time is linear in the plan's size.
Program Classify(const ClassPlan& classes, bool has_ipv6, uint8_t target);

}  // namespace suvi::bpf
