#pragma once

#include <array>
#include <bit>
#include <compare>
#include <optional>
#include <vector>

#include "base/ip_address.h"

namespace suvi {

using MacAddress = std::array<uint8_t, 6>;

constexpr bool IsLoopback(Ipv4Address address) { return address >> 24 == 127; }
constexpr bool IsUnicast(Ipv4Address address) { return address >> 24 != 0 && address >> 24 < 224; }
constexpr Ipv4Address GetNetmask(int prefix_length) {
  return static_cast<Ipv4Address>(uint64_t{UINT32_MAX} << (32 - prefix_length));
}

// Whether a router may forward packets from and to `address`. That excludes 0.0.0.0/8, 127.0.0.0/8
// and 224.0.0.0/3 (RFC 1812, section 5.3.7), and ::/64, fe80::/10 and ff00::/8 (RFC 4291).
constexpr bool IsRoutable(IpAddress address) {
  return address.is_ipv4()
             ? IsUnicast(address.ipv4()) && !IsLoopback(address.ipv4())
             : address.high != 0 && address.high >> 54 != 0xfe80 >> 6 && address.high >> 56 != 0xff;
}

// With this alignment, an optional one is returned in a register.
struct alignas(uint32_t) HostLocation {
  auto operator<=>(const HostLocation&) const = default;

  RackId rack = 0;
  HostPortIndex port = 0;
};

// Addresses that lie behind a host.
struct HostPrefix {
  bool operator==(const HostPrefix&) const = default;
  [[nodiscard]] IpPrefix prefix() const { return {address, length}; }

  IpAddress address;
  int length = 0;
  HostLocation host;
};

// Racks own consecutive subnets from `network` on. In each, address 1 is the gateway and host port
// N has address N + 2. They own consecutive subnets of `network6` too, in which host port N has all
// of the Nth /64 but its gateway's address; see journal/ipv6-hosts.md. Any other address belongs to
// the host with the longest prefix that holds it.
struct AddressPlan {
  static constexpr int kPortPrefixLength = 64;
  // The interface identifiers of the gateway and of the host's default address in a port's prefix.
  static constexpr uint64_t kGatewayInterfaceId = 1;
  static constexpr uint64_t kHostInterfaceId = 2;

  [[nodiscard]] bool has_ipv6() const { return network6.length != 0; }
  [[nodiscard]] size_t rack_count() const { return first_hosts.size() - 1; }
  [[nodiscard]] size_t host_count() const { return first_hosts.back(); }
  [[nodiscard]] size_t GetHostCount(RackId rack) const {
    return first_hosts[rack + 1] - first_hosts[rack];
  }
  [[nodiscard]] HostIndex GetHostIndex(HostLocation host) const {
    const HostIndex position = first_hosts[host.rack] + host.port;
    return host_indexes.empty() ? position : host_indexes[position];
  }
  [[nodiscard]] Ipv4Address GetGatewayAddress(RackId rack) const {
    return network + (Ipv4Address{rack} << (32 - rack_prefix_length)) + 1;
  }
  [[nodiscard]] Ipv4Address GetHostAddress(HostLocation host) const {
    return GetGatewayAddress(host.rack) + 1 + host.port;
  }
  static MacAddress GetGatewayMac(RackId rack) {
    return {0x02, 0x53, 0x56, 0x00, static_cast<uint8_t>(rack >> 8), static_cast<uint8_t>(rack)};
  }
  [[nodiscard]] IpPrefix GetPortPrefix(HostLocation host) const {
    const uint64_t index = (uint64_t{host.rack} << GetPortBitCount()) + host.port;
    return {IpAddress::FromHalves(network6.address.high + index, 0), kPortPrefixLength};
  }
  [[nodiscard]] IpAddress GetIpv6GatewayAddress(HostLocation host) const {
    return IpAddress::FromHalves(GetPortPrefix(host).address.high, kGatewayInterfaceId);
  }
  [[nodiscard]] IpAddress GetIpv6HostAddress(HostLocation host) const {
    return IpAddress::FromHalves(GetPortPrefix(host).address.high, kHostInterfaceId);
  }
  [[nodiscard]] std::optional<HostLocation> FindHost(IpAddress address) const {
    if (!address.is_ipv4()) return FindIpv6Host(address);
    const uint32_t rack = (address.ipv4() - network) >> (32 - rack_prefix_length);
    if (rack >= rack_count()) return std::nullopt;
    const uint32_t port = address.ipv4() - GetGatewayAddress(rack) - 1;
    if (port >= GetHostCount(rack)) return std::nullopt;
    return HostLocation{static_cast<RackId>(rack), static_cast<HostPortIndex>(port)};
  }
  [[nodiscard]] bool IsInRackSubnet(IpAddress address) const {
    return address.is_ipv4()
               ? (address.ipv4() - network) >> (32 - rack_prefix_length) < rack_count()
               : has_ipv6() &&
                     (address.high - network6.address.high) >> GetPortBitCount() < rack_count();
  }
  // Of the smallest network that holds all rack subnets, which hosts route into the fabric.
  [[nodiscard]] int GetFabricPrefixLength() const {
    return rack_prefix_length - static_cast<int>(std::bit_width(rack_count() - 1));
  }
  [[nodiscard]] IpPrefix GetIpv6FabricPrefix() const {
    return {network6.address,
            rack_prefix_length6 - static_cast<int>(std::bit_width(rack_count() - 1))};
  }
  // Returns the host to which `address` is routed, and from which it is accepted as a source.
  [[nodiscard]] std::optional<HostLocation> FindOwner(IpAddress address) const {
    return IsInRackSubnet(address) ? FindHost(address) : FindPrefixOwner(address);
  }
  // No prefix holds an address that is not routable. None that is shorter than the fabric's network
  // holds an address of that.
  [[nodiscard]] std::optional<HostLocation> FindPrefixOwner(IpAddress address) const;
  // Whether `host` may send from `address`, which it owns or has among its `sources`.
  [[nodiscard]] bool IsSourcePermitted(HostLocation host, IpAddress address) const;
  // Returns false, and changes nothing, if a host has that prefix already.
  bool AddPrefix(HostPrefix prefix);
  // The same if that host has it already.
  bool AddSource(HostPrefix source);
  // The bits of an IPv6 address between a rack's prefix and a port's.
  [[nodiscard]] int GetPortBitCount() const { return kPortPrefixLength - rack_prefix_length6; }
  [[nodiscard]] std::optional<HostLocation> FindIpv6Host(IpAddress address) const;

  Ipv4Address network = 0;
  int rack_prefix_length = 24;
  // The number of hosts before each rack, followed by the number of all.
  std::vector<HostIndex> first_hosts = {0};
  // The index of each host, by rack and port. It is empty if they ascend in that order, as they do
  // until a rack before the last gains a host.
  std::vector<HostIndex> host_indexes;
  // By descending length, then by address.
  std::vector<HostPrefix> prefixes;
  // Further addresses from which hosts may send, wherever those are routed. They match as prefixes
  // do. By host.
  std::vector<HostPrefix> sources;
  // Its length is zero if the hosts have no IPv6.
  IpPrefix network6;
  int rack_prefix_length6 = 56;
};

}  // namespace suvi
