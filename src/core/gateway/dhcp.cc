#include "core/gateway/dhcp.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>

namespace suvi {
namespace {

constexpr size_t kUdpHeaderSize = sizeof(udphdr);
constexpr uint16_t kServerPort = 67;
constexpr uint16_t kClientPort = 68;
// The fields op, htype and hlen of a message on Ethernet, followed by zero hops.
constexpr uint32_t kRequestPrefix = 0x01'01'06'00;
constexpr uint32_t kReplyPrefix = 0x02'01'06'00;
constexpr uint16_t kBroadcastFlag = 0x8000;
constexpr size_t kHardwareAddressSize = 16;
constexpr size_t kServerNameSize = 64;
constexpr size_t kFileNameSize = 128;
constexpr uint32_t kMagicCookie = 0x63825363;
// Of BOOTP, which some clients still require (RFC 1542, section 2.1).
constexpr size_t kMinMessageSize = 300;
constexpr uint32_t kInfiniteLease = UINT32_MAX;

enum Option : uint8_t {
  kPad = 0,
  kSubnetMask = 1,
  kRouter = 3,
  kInterfaceMtu = 26,
  kRequestedAddress = 50,
  kLeaseTime = 51,
  kOverload = 52,
  kMessageType = 53,
  kServerId = 54,
  kClientId = 61,
  kEnd = 255
};
// The bits of kOverload: the fields that hold further options.
constexpr uint8_t kFileNameOverload = 1;
constexpr uint8_t kServerNameOverload = 2;

uint16_t ComputeUdpChecksum(Ipv4Address source, Ipv4Address destination, Bytes datagram) {
  return ComputeChecksum(datagram, (source >> 16) + (source & 0xffff) + (destination >> 16) +
                                       (destination & 0xffff) + IPPROTO_UDP + datagram.size());
}

// Returns false if an option exceeds `field`, or one that the server uses has a wrong length.
bool ParseOptions(Bytes field, DhcpRequest& request, uint8_t& overload) {
  for (ByteReader reader(field); !reader.rest().empty();) {
    const auto code = reader.Read<uint8_t>();
    if (code == kEnd) break;
    if (code == kPad) continue;
    ByteReader value(reader.ReadBytes(reader.Read<uint8_t>()));
    if (code == kMessageType) {
      request.type = DhcpType{value.Read<uint8_t>()};
    } else if (code == kRequestedAddress) {
      request.requested_address = value.Read<uint32_t>();
    } else if (code == kServerId) {
      request.server_address = value.Read<uint32_t>();
    } else if (code == kOverload) {
      overload = value.Read<uint8_t>();
    } else if (const Bytes bytes = value.ReadBytes(value.rest().size()); code == kClientId) {
      request.client_id = bytes;
    }
    if (reader.failed() || value.failed() || !value.rest().empty()) return false;
  }
  return true;
}

template <typename Value>
void WriteOption(ByteWriter& writer, Option code, std::type_identity_t<Value> value) {
  writer.Write<uint8_t>(code);
  writer.Write<uint8_t>(sizeof value);
  writer.Write<Value>(value);
}

void WriteZeros(ByteWriter& writer, size_t count) {
  for (size_t index = 0; index < count; ++index) writer.Write<uint8_t>(0);
}

}  // namespace

bool IsDhcpPacket(IpPacket packet) {
  return packet.protocol() == IPPROTO_UDP && !packet.is_fragment() &&
         packet.payload().size() >= kUdpHeaderSize &&
         LoadInteger<uint16_t>(&packet.payload()[2]) == kServerPort;
}

std::optional<DhcpRequest> DhcpRequest::Parse(IpPacket packet) {
  const size_t udp_size = LoadInteger<uint16_t>(&packet.payload()[4]);
  if (udp_size < kUdpHeaderSize || udp_size > packet.payload().size()) return std::nullopt;
  const Bytes datagram = packet.payload().first(udp_size);
  if (LoadInteger<uint16_t>(&datagram[6]) != 0 &&
      ComputeUdpChecksum(packet.source().ipv4(), packet.destination().ipv4(), datagram) != 0) {
    return std::nullopt;
  }
  ByteReader reader(datagram.subspan(kUdpHeaderSize));
  DhcpRequest request;
  const auto prefix = reader.Read<uint32_t>();
  request.transaction_id = reader.Read<uint32_t>();
  reader.Read<uint16_t>();  // secs
  request.flags = reader.Read<uint16_t>();
  request.client_address = reader.Read<uint32_t>();
  reader.Read<uint64_t>();  // yiaddr and siaddr
  const auto relay_address = reader.Read<uint32_t>();
  const Bytes hardware_address = reader.ReadBytes(kHardwareAddressSize);
  const Bytes server_name = reader.ReadBytes(kServerNameSize);
  const Bytes file_name = reader.ReadBytes(kFileNameSize);
  const auto cookie = reader.Read<uint32_t>();
  if (reader.failed()) return std::nullopt;
  if (cookie != kMagicCookie) return request;
  std::copy_n(hardware_address.begin(), request.client_mac.size(), request.client_mac.begin());
  uint8_t overload = 0;
  uint8_t nested_overload = 0;
  if (!ParseOptions(reader.rest(), request, overload) ||
      ((overload & kFileNameOverload) != 0 && !ParseOptions(file_name, request, nested_overload)) ||
      ((overload & kServerNameOverload) != 0 &&
       !ParseOptions(server_name, request, nested_overload))) {
    return std::nullopt;
  }
  constexpr std::array kClientTypes = {DhcpType::kDiscover, DhcpType::kRequest, DhcpType::kDecline,
                                       DhcpType::kRelease, DhcpType::kInform};
  request.is_supported = prefix >> 8 == kRequestPrefix >> 8 && relay_address == 0 &&
                         (request.client_mac[0] & 1) == 0 &&
                         std::ranges::count(kClientTypes, request.type) > 0;
  return request;
}

DhcpServer::DhcpServer(const AddressPlan& addresses, HostLocation host, size_t host_mtu)
    : gateway_address_(addresses.GetGatewayAddress(host.rack)),
      host_address_(addresses.GetHostAddress(host)),
      netmask_(GetNetmask(addresses.rack_prefix_length)),
      host_mtu_(host_mtu) {}

// RFC 2131, section 4.3.
DhcpType DhcpServer::ChooseReply(const DhcpRequest& request) const {
  if (request.type == DhcpType::kDiscover) return DhcpType::kOffer;
  if (request.type == DhcpType::kInform && request.client_address == host_address_) {
    return DhcpType::kAck;
  }
  // The client has chosen another server's offer.
  const bool is_for_other =
      request.server_address != 0 && request.server_address != gateway_address_;
  if (request.type != DhcpType::kRequest || is_for_other) return DhcpType::kNone;
  const Ipv4Address address =
      request.client_address != 0 ? request.client_address : request.requested_address;
  return address == host_address_ ? DhcpType::kAck : DhcpType::kNak;
}

// RFC 2131, section 4.1.
bool DhcpServer::IsReplyBroadcast(const DhcpRequest& request, DhcpType reply_type) {
  return reply_type == DhcpType::kNak ||
         (request.client_address == 0 && (request.flags & kBroadcastFlag) != 0);
}

// RFC 2131, table 3.
size_t DhcpServer::WriteReply(const DhcpRequest& request, DhcpType reply_type,
                              uint8_t* output) const {
  const bool has_parameters = reply_type != DhcpType::kNak;
  const bool has_lease = has_parameters && request.type != DhcpType::kInform;
  uint8_t* datagram = output + kMinIpv4HeaderSize;
  ByteWriter writer(datagram + kUdpHeaderSize);
  writer.Write<uint32_t>(kReplyPrefix);
  writer.Write<uint32_t>(request.transaction_id);
  writer.Write<uint16_t>(0);  // secs
  writer.Write<uint16_t>(request.flags);
  writer.Write<uint32_t>(reply_type == DhcpType::kAck ? request.client_address : 0);
  writer.Write<uint32_t>(has_lease ? host_address_ : 0);
  writer.Write<uint64_t>(0);  // siaddr and giaddr
  writer.WriteBytes(request.client_mac);
  WriteZeros(writer, kHardwareAddressSize - sizeof(MacAddress) + kServerNameSize + kFileNameSize);
  writer.Write<uint32_t>(kMagicCookie);
  WriteOption<uint8_t>(writer, kMessageType, static_cast<uint8_t>(reply_type));
  WriteOption<uint32_t>(writer, kServerId, gateway_address_);
  if (has_lease) WriteOption<uint32_t>(writer, kLeaseTime, kInfiniteLease);
  if (has_parameters) {
    WriteOption<uint32_t>(writer, kSubnetMask, netmask_);
    WriteOption<uint32_t>(writer, kRouter, gateway_address_);
    WriteOption<uint16_t>(writer, kInterfaceMtu, host_mtu_);
  }
  // RFC 6842 requires it back.
  if (!request.client_id.empty()) {
    writer.Write<uint8_t>(kClientId);
    writer.Write<uint8_t>(request.client_id.size());
    writer.WriteBytes(request.client_id);
  }
  writer.Write<uint8_t>(kEnd);
  WriteZeros(writer, kMinMessageSize - std::min(kMinMessageSize, writer.size()));

  const Ipv4Address destination =
      IsReplyBroadcast(request, reply_type) ? INADDR_BROADCAST : host_address_;
  const size_t udp_size = kUdpHeaderSize + writer.size();
  ByteWriter header(datagram);
  header.Write<uint16_t>(kServerPort);
  header.Write<uint16_t>(kClientPort);
  header.Write<uint16_t>(udp_size);
  header.Write<uint16_t>(0);
  const uint16_t checksum = ComputeUdpChecksum(gateway_address_, destination, {datagram, udp_size});
  StoreInteger<uint16_t>(datagram + 6, checksum == 0 ? UINT16_MAX : checksum);
  return WriteIpv4Header(gateway_address_, destination, IPPROTO_UDP, udp_size, output);
}

}  // namespace suvi
