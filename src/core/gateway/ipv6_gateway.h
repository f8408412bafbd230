// What a ToR says as the IPv6 router of one host port: neighbor discovery (RFC 4861) and ICMPv6
// (RFC 4443). The port has a /64 of its own, as in RFC 8273, so the router keeps no address state.
#pragma once

#include "core/gateway/gateway.h"

namespace suvi {

inline constexpr MacAddress kAllNodesMac = {0x33, 0x33, 0, 0, 0, 1};
// fe80::1, on every port.
inline constexpr IpAddress kLinkLocalGatewayAddress = IpAddress::FromHalves(0xfe80ULL << 48, 1);

constexpr bool IsIpv6Multicast(IpAddress address) { return address.high >> 56 == 0xff; }
constexpr bool IsIpv6LinkLocal(IpAddress address) { return address.high >> 54 == 0xfe80 >> 6; }
// Whether `packet` is an MLD report (RFC 3810), which each host sends and which needs no answer.
bool IsListenerReport(IpPacket packet);
// Returns the group of a valid MLD query of either version, which is unspecified for all groups.
std::optional<IpAddress> ParseListenerQuery(IpPacket packet);

struct DiscoveryMessage {
  enum class Type : uint8_t {
    kRouterSolicitation = 133,
    kRouterAdvertisement,
    kNeighborSolicitation,
    kNeighborAdvertisement,
    kRedirect
  };

  // `packet` must satisfy IsNeighborDiscovery. Returns nothing unless it passes the checks of RFC
  // 4861, sections 6.1 and 7.1.
  static std::optional<DiscoveryMessage> Parse(IpPacket packet, Bytes source_mac);

  // The sender has no address yet, as in duplicate address detection.
  [[nodiscard]] bool is_unbound() const { return source == IpAddress(); }

  Type type = Type::kRouterSolicitation;
  IpAddress source;
  // Of a neighbor solicitation or advertisement.
  IpAddress target;
  // From the link-layer address option, or else the frame's source.
  MacAddress sender_mac{};
};

// Each Write function fills `output`, which has room for host_mtu bytes, with an IPv6 packet, and
// returns its size, or zero if there is nothing to say.
class Ipv6Gateway {
 public:
  // Unsolicited advertisements: the first after MAX_INITIAL_RTR_ADVERT_INTERVAL, and then at the
  // default MaxRtrAdvInterval. A host does not solicit again when its router's lifetime ends.
  static constexpr Duration kFirstAdvertisementDelay = std::chrono::seconds(16);
  static constexpr Duration kAdvertisementInterval = std::chrono::seconds(600);

  // `addresses` must have IPv6.
  Ipv6Gateway(const AddressPlan& addresses, HostLocation host, size_t host_mtu)
      : addresses_(addresses), host_(host), host_mtu_(host_mtu) {}

  [[nodiscard]] bool HasAddress(IpAddress address) const {
    return address == kLinkLocalGatewayAddress ||
           address == addresses_.GetIpv6GatewayAddress(host_);
  }
  // Whether `address` is one of the host's in the port's prefix.
  [[nodiscard]] bool IsHostAddress(IpAddress address) const {
    return !address.is_ipv4() && addresses_.FindHost(address) == host_;
  }

  // For all nodes. The frame's destination decides who gets it (RFC 6085).
  size_t WriteRouterAdvertisement(uint8_t* output) const;
  size_t WriteNeighborSolicitation(IpAddress target, uint8_t* output) const;
  // An echo request to all nodes (RFC 4443, section 4.2). Its source is the gateway's address in
  // the port's prefix, so a host replies from an address of the same scope (RFC 6724).
  size_t WriteStationSearch(uint8_t* output) const;
  static bool IsStationSearchReply(IpPacket packet);
  static MacAddress GetSolicitedNodeMac(IpAddress target);
  static MacAddress GetGroupMac(IpAddress group);
  // A bridge that snoops passes only the reported groups to the port: all routers, and the
  // solicited-node group that both addresses of the gateway have (RFC 4861, 6.2.2 and 7.2.1).
  static constexpr std::array kGroups = {IpAddress::FromHalves(0xff02ULL << 48, 2),
                                         IpAddress::FromHalves(0xff02ULL << 48, 0x1'ff00'0001)};
  // In version 1 (RFC 2710), which queriers of both versions take.
  static size_t WriteListenerReport(IpAddress group, uint8_t* output);
  // Answers for the gateway and, as a proxy, for all other hosts.
  size_t WriteNeighborAdvertisement(const DiscoveryMessage& solicitation, uint8_t* output) const;

  size_t WriteEchoReply(IpPacket request, uint8_t* output) const;
  size_t WriteIcmpError(IcmpError error, IpPacket cause, uint8_t* output) const;

 private:
  void WriteMacOption(uint8_t type, ByteWriter& writer) const;

  const AddressPlan& addresses_;
  HostLocation host_;
  size_t host_mtu_;
};

}  // namespace suvi
