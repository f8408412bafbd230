#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace suvi {

using MacAddress = std::array<uint8_t, 6>;

struct HostLocation {
  RackId rack = 0;
  HostPortIndex port = 0;
};

// Racks own consecutive subnets from `network` on. In each, address 1 is the gateway and host port
// N has address N + 2.
struct AddressPlan {
  [[nodiscard]] size_t rack_count() const { return first_hosts.size() - 1; }
  [[nodiscard]] size_t host_count() const { return first_hosts.back(); }
  [[nodiscard]] size_t GetHostCount(RackId rack) const {
    return first_hosts[rack + 1] - first_hosts[rack];
  }
  [[nodiscard]] HostIndex GetHostIndex(HostLocation host) const {
    return first_hosts[host.rack] + host.port;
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

  Ipv4Address network = 0;
  int rack_prefix_length = 24;
  // Index of each rack's first host, followed by the number of hosts.
  std::vector<HostIndex> first_hosts = {0};
};

}  // namespace suvi
