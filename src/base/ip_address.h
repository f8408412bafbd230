// The addresses of hosts, of either family.
#pragma once

#include <algorithm>
#include <compare>

#include "base/ids.h"

namespace suvi {

// An IPv4 address has the mapped form ::ffff:a.b.c.d (RFC 4291, section 2.5.5.2), which no valid
// IPv6 packet has.
struct IpAddress {
  using Value = unsigned __int128;
  static constexpr uint64_t kIpv4Marker = 0xffff;

  constexpr IpAddress() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): each IPv4 address is an IP address.
  constexpr IpAddress(Ipv4Address address) : low(kIpv4Marker << 32 | address) {}
  static constexpr IpAddress FromHalves(uint64_t high, uint64_t low) {
    IpAddress address;
    address.high = high;
    address.low = low;
    return address;
  }
  static constexpr IpAddress FromValue(Value value) { return FromHalves(value >> 64, value); }

  auto operator<=>(const IpAddress&) const = default;

  [[nodiscard]] constexpr Value value() const { return Value{high} << 64 | low; }
  [[nodiscard]] constexpr bool is_ipv4() const { return high == 0 && low >> 32 == kIpv4Marker; }
  [[nodiscard]] constexpr Ipv4Address ipv4() const { return static_cast<Ipv4Address>(low); }
  [[nodiscard]] constexpr int bit_count() const { return is_ipv4() ? 32 : 128; }

  // A prefix length counts the bits of the address's own family.
  [[nodiscard]] constexpr IpAddress GetFirstOfPrefix(int length) const {
    return FromValue(value() & ~GetHostMask(length));
  }
  [[nodiscard]] constexpr IpAddress GetLastOfPrefix(int length) const {
    return FromValue(value() | GetHostMask(length));
  }
  [[nodiscard]] constexpr Value GetHostMask(int length) const {
    return length >= bit_count() ? 0 : ~Value{0} >> (128 - bit_count() + length);
  }

  // In host byte order.
  uint64_t high = 0;
  uint64_t low = 0;
};

struct IpPrefix {
  auto operator<=>(const IpPrefix&) const = default;

  // False for an address of the other family.
  [[nodiscard]] constexpr bool Contains(IpAddress other) const {
    return other.GetFirstOfPrefix(length) == address;
  }

  IpAddress address;
  int length = 0;
};

}  // namespace suvi
