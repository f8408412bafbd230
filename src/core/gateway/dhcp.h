// A ToR as the DHCP server of one host port (RFC 2131, with the options of RFC 2132). The port has
// one fixed address, so the server keeps no lease, and a lease never ends.
#pragma once

#include <optional>

#include "core/config/address_plan.h"
#include "core/wire/ip_packet.h"

namespace suvi {

enum class DhcpType : uint8_t {
  // A BOOTP message.
  kNone,
  kDiscover,
  kOffer,
  kRequest,
  kDecline,
  kAck,
  kNak,
  kRelease,
  kInform
};

// Whether `packet` is a whole UDP datagram for the server's port.
bool IsDhcpPacket(IpPacket packet);

struct DhcpRequest {
  // `packet` must satisfy IsDhcpPacket. Returns nothing for a wrong length, checksum or option.
  static std::optional<DhcpRequest> Parse(IpPacket packet);

  // It comes from a DHCP client on Ethernet, through no relay.
  bool is_supported = false;
  DhcpType type = DhcpType::kNone;
  uint32_t transaction_id = 0;
  uint16_t flags = 0;
  MacAddress client_mac{};
  // These are zero if the message has none.
  Ipv4Address client_address = 0;
  Ipv4Address requested_address = 0;
  Ipv4Address server_address = 0;
  // It points into the packet.
  Bytes client_id;
};

class DhcpServer {
 public:
  DhcpServer(const AddressPlan& addresses, HostLocation host, size_t host_mtu);

  // Returns kOffer, kAck or kNak, or kNone if `request` needs no answer from this server.
  [[nodiscard]] DhcpType ChooseReply(const DhcpRequest& request) const;
  static bool IsReplyBroadcast(const DhcpRequest& request, DhcpType reply_type);
  // Writes an IP packet of at most 576 bytes, and returns its size.
  size_t WriteReply(const DhcpRequest& request, DhcpType reply_type, uint8_t* output) const;

 private:
  Ipv4Address gateway_address_;
  Ipv4Address host_address_;
  Ipv4Address netmask_;
  uint16_t host_mtu_;
};

}  // namespace suvi
