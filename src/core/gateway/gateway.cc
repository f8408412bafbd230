#include "core/gateway/gateway.h"

#include <netinet/in.h>
#include <netinet/ip_icmp.h>

#include <algorithm>

namespace suvi {
namespace {

// Ethernet, IPv4, and their address sizes.
constexpr std::array<uint8_t, 6> kArpPrefix = {0x00, 0x01, 0x08, 0x00, 6, 4};
constexpr uint16_t kArpRequest = 1;
constexpr uint16_t kArpReply = 2;
constexpr size_t kIcmpHeaderSize = 8;
constexpr size_t kUdpHeaderSize = 8;
// RFC 1812, section 4.3.2.3.
constexpr size_t kMaxIcmpErrorSize = 576;
// Random, so that no other program's echo request has it.
constexpr uint64_t kPingSignature = 0xc1f3'5b7e'92a4'd068;
constexpr size_t kPingMessageSize = kIcmpHeaderSize + 16;

size_t WriteArp(uint16_t operation, Bytes sender_mac, Ipv4Address sender, Bytes target_mac,
                Ipv4Address target, uint8_t* output) {
  ByteWriter writer(output);
  writer.WriteBytes(kArpPrefix);
  writer.Write<uint16_t>(operation);
  writer.WriteBytes(sender_mac);
  writer.Write<uint32_t>(sender);
  writer.WriteBytes(target_mac);
  writer.Write<uint32_t>(target);
  return writer.size();
}

bool IsIcmp(IpPacket packet, uint8_t type) {
  return packet.protocol() == IPPROTO_ICMP && packet.payload().size() >= kIcmpHeaderSize &&
         packet.payload()[0] == type;
}

// Returns the token of a message of `suvi ping` with the ICMP type `type`.
std::optional<uint64_t> ParsePingMessage(IpPacket packet, uint8_t type) {
  if (!IsIcmp(packet, type) || packet.is_fragment() ||
      packet.payload().size() != kPingMessageSize) {
    return std::nullopt;
  }
  ByteReader reader(packet.payload().subspan(kIcmpHeaderSize));
  if (reader.Read<uint64_t>() != kPingSignature) return std::nullopt;
  return reader.Read<uint64_t>();
}

// RFC 1812, section 4.3.2.7.
bool MayCauseIcmpError(IpPacket packet, Ipv4Address subnet_broadcast) {
  const auto is_single_host = [&](Ipv4Address address) {
    return address != INADDR_ANY && address != subnet_broadcast && address < INADDR_UNSPEC_GROUP;
  };
  const bool is_unicast =
      is_single_host(packet.destination().ipv4()) && is_single_host(packet.source().ipv4());
  const bool may_be_error = packet.protocol() == IPPROTO_ICMP && !IsIcmp(packet, ICMP_ECHO) &&
                            !IsIcmp(packet, ICMP_ECHOREPLY);
  return is_unicast && !packet.is_later_fragment() && !may_be_error;
}

}  // namespace

Gateway::Gateway(const AddressPlan& addresses, HostLocation host, size_t host_mtu)
    : addresses_(addresses),
      address_(addresses.GetGatewayAddress(host.rack)),
      host_address_(addresses.GetHostAddress(host)),
      mac_(AddressPlan::GetGatewayMac(host.rack)),
      host_mtu_(host_mtu) {}

bool Gateway::IsValidArp(Bytes arp) {
  return arp.size() >= kArpSize && std::equal(kArpPrefix.begin(), kArpPrefix.end(), arp.begin());
}

size_t Gateway::WriteArpReply(Bytes arp, uint8_t* output) const {
  const auto requester = GetArpSender(arp);
  const auto requested = LoadInteger<uint32_t>(&arp[24]);
  const bool is_other_host =
      requested != host_address_ && requested != requester && addresses_.FindHost(requested);
  if (LoadInteger<uint16_t>(&arp[6]) != kArpRequest || !(requested == address_ || is_other_host)) {
    return 0;
  }
  return WriteArp(kArpReply, mac_, requested, GetArpSenderMac(arp), requester, output);
}

size_t Gateway::WriteArpRequest(uint8_t* output) const {
  return WriteArp(kArpRequest, mac_, address_, MacAddress{}, host_address_, output);
}

size_t Gateway::WriteEchoReply(IpPacket request, uint8_t* output) const {
  const Bytes message = request.payload();
  if (request.is_fragment() || request.bytes().size() > host_mtu_ || !IsIcmp(request, ICMP_ECHO) ||
      ComputeChecksum(message) != 0) {
    return 0;
  }
  std::copy(message.begin(), message.end(), output + kMinIpv4HeaderSize);
  output[kMinIpv4HeaderSize] = ICMP_ECHOREPLY;
  return FinishIcmpPacket(address_, request.source().ipv4(), message.size(), output);
}

size_t Gateway::WritePingRequest(Ipv4Address source, uint64_t token, uint8_t* output) const {
  ByteWriter writer(output + kMinIpv4HeaderSize);
  writer.Write<uint64_t>(uint64_t{ICMP_ECHO} << 56);
  writer.Write<uint64_t>(kPingSignature);
  writer.Write<uint64_t>(token);
  return FinishIcmpPacket(source, host_address_, writer.size(), output);
}

bool Gateway::IsPingRequest(IpPacket packet) {
  return ParsePingMessage(packet, ICMP_ECHO).has_value();
}

std::optional<uint64_t> Gateway::ParsePingReply(IpPacket packet) {
  return ParsePingMessage(packet, ICMP_ECHOREPLY);
}

bool Gateway::HasUdpDatagram(IpPacket packet) {
  const Bytes udp = packet.payload();
  if (packet.protocol() != IPPROTO_UDP || udp.size() < kUdpHeaderSize) return false;
  const size_t udp_size = LoadInteger<uint16_t>(&udp[4]);
  return udp_size >= kUdpHeaderSize && udp_size <= udp.size();
}

size_t Gateway::WritePortUnreachable(IpPacket datagram, uint8_t* output) const {
  return HasUdpDatagram(datagram) ? WriteIcmpError(IcmpError::kPortUnreachable, datagram, output)
                                  : 0;
}

size_t Gateway::WriteIcmpError(IcmpError error, IpPacket cause, uint8_t* output) const {
  const Ipv4Address subnet_broadcast = address_ | UINT32_MAX >> addresses_.rack_prefix_length;
  if (!MayCauseIcmpError(cause, subnet_broadcast)) return 0;
  constexpr std::array<uint16_t, 4> kTypesAndCodes = {
      ICMP_DEST_UNREACH << 8 | ICMP_HOST_UNREACH, ICMP_DEST_UNREACH << 8 | ICMP_FRAG_NEEDED,
      ICMP_TIME_EXCEEDED << 8 | ICMP_EXC_TTL, ICMP_DEST_UNREACH << 8 | ICMP_PORT_UNREACH};
  const size_t room = std::min(kMaxIcmpErrorSize, host_mtu_) - kMinIpv4HeaderSize - kIcmpHeaderSize;
  ByteWriter writer(output + kMinIpv4HeaderSize);
  writer.Write<uint16_t>(kTypesAndCodes[static_cast<size_t>(error)]);
  writer.Write<uint16_t>(0);
  writer.Write<uint32_t>(error == IcmpError::kFragmentationNeeded ? host_mtu_ : 0);
  writer.WriteBytes(cause.bytes().first(std::min(cause.bytes().size(), room)));
  return FinishIcmpPacket(address_, cause.source().ipv4(), writer.size(), output);
}

}  // namespace suvi
