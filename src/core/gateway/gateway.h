// What a ToR says as its hosts' IPv4 gateway: ARP (RFC 826) and ICMP (RFC 792).
#pragma once

#include "core/config/address_plan.h"
#include "core/wire/ip_packet.h"

namespace suvi {

inline constexpr MacAddress kBroadcastMac = {0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
inline constexpr size_t kArpSize = 28;

enum class IcmpError : uint8_t {
  kHostUnreachable,
  kFragmentationNeeded,
  kTimeExceeded,
  kPortUnreachable
};

// Each Write function fills `output`, which has room for host_mtu bytes, with the payload of an
// Ethernet frame, and returns its size, or zero if there is nothing to say.
class Gateway {
 public:
  Gateway(const AddressPlan& addresses, HostLocation host, size_t host_mtu);

  [[nodiscard]] Ipv4Address address() const { return address_; }
  [[nodiscard]] const MacAddress& mac() const { return mac_; }
  [[nodiscard]] Ipv4Address host_address() const { return host_address_; }

  static bool IsValidArp(Bytes arp);
  // `arp` must be valid.
  static Ipv4Address GetArpSender(Bytes arp) { return LoadInteger<uint32_t>(&arp[14]); }
  static Bytes GetArpSenderMac(Bytes arp) { return arp.subspan(8, MacAddress().size()); }
  // Answers for the gateway and, as a proxy, for all other hosts. `arp` must be valid.
  size_t WriteArpReply(Bytes arp, uint8_t* output) const;
  size_t WriteArpRequest(uint8_t* output) const;

  size_t WriteEchoReply(IpPacket request, uint8_t* output) const;
  // A request to the host for `suvi ping`. Its body has a signature that marks it as such, and
  // `token`.
  size_t WritePingRequest(Ipv4Address source, uint64_t token, uint8_t* output) const;
  static bool IsPingRequest(IpPacket packet);
  // Returns the token if `packet` answers such a request.
  static std::optional<uint64_t> ParsePingReply(IpPacket packet);
  static bool HasUdpDatagram(IpPacket packet);
  // Answers a UDP datagram, such as the last probe of traceroute: the gateway has no open port.
  size_t WritePortUnreachable(IpPacket datagram, uint8_t* output) const;
  size_t WriteIcmpError(IcmpError error, IpPacket cause, uint8_t* output) const;

 private:
  const AddressPlan& addresses_;
  Ipv4Address address_;
  Ipv4Address host_address_;
  MacAddress mac_;
  size_t host_mtu_;
};

}  // namespace suvi
