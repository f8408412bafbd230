// Reads the fields of an IPv4 or IPv6 frame that steering needs, in eBPF and identically in C++.
// Neither validates the packet, and both give any frame the same result.
#pragma once

#include "core/config/address_plan.h"
#include "daemon/io/bpf_classifier.h"

namespace suvi {

// Each hash is the top bits of a product with this factor: Fibonacci hashing.
inline constexpr uint32_t kSteeringHashFactor = 0x9e3779b1;

// A TAP host's own addresses.
struct HostAddresses {
  static HostAddresses FromPlan(const AddressPlan& addresses, HostLocation host) {
    return {addresses.GetHostAddress(host),
            addresses.has_ipv6() ? addresses.GetPortPrefix(host).address.high : 0};
  }
  [[nodiscard]] bool has_ipv6() const { return port_prefix != 0; }
  [[nodiscard]] bool Contains(IpAddress address) const {
    return address.is_ipv4() ? address.ipv4() == ipv4 : has_ipv6() && address.high == port_prefix;
  }

  Ipv4Address ipv4 = 0;
  // The upper half of its IPv6 addresses.
  uint64_t port_prefix = 0;
};

// An address as PacketFields has it.
uint32_t HashAddress(IpAddress address);

struct PacketFields {
  // Returns nothing for a frame without an IP header, and for neighbor discovery.
  static std::optional<PacketFields> Read(Bytes frame);

  // An IPv6 address is hashed to 32 bits.
  uint32_t source = 0;
  uint32_t destination = 0;
  uint8_t protocol = 0;
  // Both ports, also of a first fragment.
  uint32_t ports = 0;
};

namespace bpf {

enum PacketVariable : int {
  // In IPv4's form, with only IP_MF and IP_OFFMASK.
  kFragmentField = kClassifierVariableCount,
  // 16 bits.
  kDatagramId,
  // As in PacketFields.
  kPorts,
  kPacketVariableCount
};

// Stores these variables and the classifier's and runs `body`, if PacketFields::Read has a result
// and the host has the packet's family. Overwrites the registers 0 to 5 and 8.
Program SkipUnlessIpPacket(bool has_ipv6, std::initializer_list<Program> body);
Program SkipIfLaterFragment(std::initializer_list<Program> body);
Program SkipUnlessFragment(std::initializer_list<Program> body);

}  // namespace bpf
}  // namespace suvi
