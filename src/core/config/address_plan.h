#pragma once

#include <array>
#include <bit>
#include <compare>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace suvi {

using MacAddress = std::array<uint8_t, 6>;

constexpr bool IsLoopback(Ipv4Address address) { return address >> 24 == 127; }
constexpr bool IsUnicast(Ipv4Address address) { return address >> 24 != 0 && address >> 24 < 224; }
constexpr Ipv4Address GetNetmask(int prefix_length) {
  return static_cast<Ipv4Address>(uint64_t{UINT32_MAX} << (32 - prefix_length));
}

struct HostLocation {
  auto operator<=>(const HostLocation&) const = default;

  RackId rack = 0;
  HostPortIndex port = 0;
};

// Addresses that lie behind a host.
struct HostPrefix {
  bool operator==(const HostPrefix&) const = default;

  Ipv4Address address = 0;
  int length = 0;
  HostLocation host;
};

// Racks own consecutive subnets from `network` on. In each, address 1 is the gateway and host port
// N has address N + 2. Any other address belongs to the host with the longest prefix that holds it.
struct AddressPlan {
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
  [[nodiscard]] std::optional<HostLocation> FindHost(Ipv4Address address) const {
    const uint32_t rack = (address - network) >> (32 - rack_prefix_length);
    if (rack >= rack_count()) return std::nullopt;
    const uint32_t port = address - GetGatewayAddress(rack) - 1;
    if (port >= GetHostCount(rack)) return std::nullopt;
    return HostLocation{static_cast<RackId>(rack), static_cast<HostPortIndex>(port)};
  }
  [[nodiscard]] bool IsInRackSubnet(Ipv4Address address) const {
    return (address - network) >> (32 - rack_prefix_length) < rack_count();
  }
  // Of the smallest network that holds all rack subnets, which hosts route into the fabric.
  [[nodiscard]] int GetFabricPrefixLength() const {
    return rack_prefix_length - static_cast<int>(std::bit_width(rack_count() - 1));
  }
  // Returns the host to which `address` is routed, and from which it is accepted as a source.
  [[nodiscard]] std::optional<HostLocation> FindOwner(Ipv4Address address) const {
    return IsInRackSubnet(address) ? FindHost(address) : FindPrefixOwner(address);
  }
  // No prefix holds an address of 0.0.0.0/8, 127.0.0.0/8 or 224.0.0.0/3 (RFC 1812, section 5.3.7).
  // None that is shorter than the fabric's network holds an address of that.
  [[nodiscard]] std::optional<HostLocation> FindPrefixOwner(Ipv4Address address) const;
  // Whether `host` may send from `address`, which it owns or has among its `sources`.
  [[nodiscard]] bool IsSourcePermitted(HostLocation host, Ipv4Address address) const;
  // Returns false, and changes nothing, if a host has that prefix already.
  bool AddPrefix(HostPrefix prefix);
  // The same if that host has it already.
  bool AddSource(HostPrefix source);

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
};

}  // namespace suvi
