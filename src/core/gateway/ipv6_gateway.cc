#include "core/gateway/ipv6_gateway.h"

#include <netinet/icmp6.h>
#include <netinet/in.h>

#include <algorithm>

namespace suvi {
namespace {

constexpr size_t kIcmpHeaderSize = 8;
constexpr size_t kOptionUnitSize = 8;
// It proves that no router has forwarded the message.
constexpr uint8_t kDiscoveryHopLimit = 255;
constexpr uint8_t kDefaultHopLimit = 64;
constexpr uint8_t kListenerReportV2 = 143;
constexpr IpAddress kAllNodesAddress = IpAddress::FromHalves(0xff02ULL << 48, 1);
// ff02::1:ff00:0/104
constexpr IpPrefix kSolicitedNodePrefix = {IpAddress::FromHalves(0xff02ULL << 48, 0x1'ff00'0000),
                                           104};
// The flags of a neighbor advertisement.
constexpr uint32_t kRouterFlag = 1U << 31;
constexpr uint32_t kSolicitedFlag = 1U << 30;
constexpr uint32_t kOverrideFlag = 1U << 29;
// In seconds. The first is the most that RFC 4861 allows, so a host keeps its route while its ToR
// is down.
constexpr uint16_t kRouterLifetime = 9000;
constexpr uint32_t kPreferredLifetime = 4 * 3600;
constexpr uint32_t kValidLifetime = 24 * 3600;
// The identifier and sequence number of a station search: "suvi".
constexpr uint32_t kStationSearchToken = 0x7375'7669;

// Zero if the checksum field of `message` is correct.
uint16_t ComputeIcmpChecksum(const uint8_t* header, Bytes message) {
  return ComputeChecksum(message, SumPseudoHeader(header, IPPROTO_ICMPV6, message.size()));
}

// Adds the checksum and the header to the message of `size` bytes at `output + kIpv6HeaderSize`.
size_t FinishPacket(IpAddress source, IpAddress destination, size_t size, uint8_t* output,
                    uint8_t hop_limit = kDefaultHopLimit) {
  uint8_t* message = output + kIpv6HeaderSize;
  WriteIpv6Header(source, destination, IPPROTO_ICMPV6, size, output, hop_limit);
  StoreInteger<uint16_t>(message + 2, 0);
  StoreInteger<uint16_t>(message + 2, ComputeIcmpChecksum(output, {message, size}));
  return kIpv6HeaderSize + size;
}

void WriteAddress(IpAddress address, ByteWriter& writer) {
  writer.Write<uint64_t>(address.high);
  writer.Write<uint64_t>(address.low);
}

std::optional<uint8_t> GetIcmpType(IpPacket packet) {
  const bool has_type = packet.protocol() == IPPROTO_ICMPV6 && !packet.is_later_fragment() &&
                        packet.payload().size() >= kIcmpHeaderSize;
  return has_type ? std::optional(packet.payload()[0]) : std::nullopt;
}

// RFC 4443, section 2.4 (e). What may be an error, as far as a fragment shows, gets none.
bool MayCauseIcmpError(IpPacket packet) {
  const std::optional<uint8_t> type = GetIcmpType(packet);
  const bool may_be_error = IsExtensionHeader(packet.protocol()) ||
                            (packet.protocol() == IPPROTO_ICMPV6 &&
                             (!type || (*type & ICMP6_INFOMSG_MASK) == 0 || *type == ND_REDIRECT));
  return !may_be_error && !packet.is_later_fragment() && !IsIpv6Multicast(packet.destination()) &&
         !IsIpv6Multicast(packet.source()) && packet.source() != IpAddress();
}

}  // namespace

bool IsListenerReport(IpPacket packet) {
  const uint8_t type = GetIcmpType(packet).value_or(0);
  return type == MLD_LISTENER_REPORT || type == MLD_LISTENER_REDUCTION || type == kListenerReportV2;
}

std::optional<IpAddress> ParseListenerQuery(IpPacket packet) {
  if (GetIcmpType(packet) != MLD_LISTENER_QUERY || packet.is_fragment() ||
      packet.payload().size() < sizeof(mld_hdr) ||
      ComputeIcmpChecksum(packet.bytes().data(), packet.payload()) != 0) {
    return std::nullopt;
  }
  return LoadIpv6Address(&packet.payload()[kIcmpHeaderSize]);
}

std::optional<DiscoveryMessage> DiscoveryMessage::Parse(IpPacket packet, Bytes source_mac) {
  ByteReader reader(packet.payload());
  DiscoveryMessage message{.type = Type{reader.Read<uint8_t>()}, .source = packet.source()};
  const auto code = reader.Read<uint8_t>();
  reader.Read<uint16_t>();
  const auto flags = reader.Read<uint32_t>();
  if (reader.failed() || code != 0 || packet.ttl() != kDiscoveryHopLimit ||
      IsIpv6Multicast(message.source) ||
      ComputeIcmpChecksum(packet.bytes().data(), packet.payload()) != 0) {
    return std::nullopt;
  }
  // A router takes neither.
  if (message.type == Type::kRouterAdvertisement || message.type == Type::kRedirect) return message;

  if (message.type != Type::kRouterSolicitation) {
    message.target.high = reader.Read<uint64_t>();
    message.target.low = reader.Read<uint64_t>();
  }
  const bool is_advertisement = message.type == Type::kNeighborAdvertisement;
  bool has_mac_option = false;
  while (!reader.rest().empty() && !reader.failed()) {
    const auto type = reader.Read<uint8_t>();
    const size_t size = reader.Read<uint8_t>() * kOptionUnitSize;
    if (size == 0) return std::nullopt;
    const Bytes value = reader.ReadBytes(size - 2);
    if (type != (is_advertisement ? ND_OPT_TARGET_LINKADDR : ND_OPT_SOURCE_LINKADDR)) continue;
    if (value.size() != sizeof(MacAddress)) return std::nullopt;
    has_mac_option = true;
    source_mac = value;
  }
  std::ranges::copy(source_mac, message.sender_mac.begin());

  const IpAddress destination = packet.destination();
  const bool has_valid_addresses =
      is_advertisement ? !IsIpv6Multicast(destination) || (flags & kSolicitedFlag) == 0
                       : !message.is_unbound() ||
                             (!has_mac_option && (message.type == Type::kRouterSolicitation ||
                                                  kSolicitedNodePrefix.Contains(destination)));
  const bool is_valid = has_valid_addresses && !reader.failed() &&
                        !IsIpv6Multicast(message.target) && !message.target.is_ipv4();
  return is_valid ? std::optional(message) : std::nullopt;
}

void Ipv6Gateway::WriteMacOption(uint8_t type, ByteWriter& writer) const {
  writer.Write<uint8_t>(type);
  writer.Write<uint8_t>(1);
  writer.WriteBytes(AddressPlan::GetGatewayMac(host_.rack));
}

size_t Ipv6Gateway::WriteRouterAdvertisement(uint8_t* output) const {
  ByteWriter writer(output + kIpv6HeaderSize);
  writer.Write<uint32_t>(uint32_t{ND_ROUTER_ADVERT} << 24);
  // No hop limit, flag, reachable time or retransmission timer.
  writer.Write<uint32_t>(kRouterLifetime);
  writer.Write<uint64_t>(0);
  WriteMacOption(ND_OPT_SOURCE_LINKADDR, writer);

  writer.Write<uint32_t>(ND_OPT_MTU << 24 | 1 << 16);
  writer.Write<uint32_t>(host_mtu_);

  const IpPrefix prefix = addresses_.GetPortPrefix(host_);
  writer.Write<uint16_t>(ND_OPT_PREFIX_INFORMATION << 8 | 4);
  writer.Write<uint8_t>(prefix.length);
  writer.Write<uint8_t>(ND_OPT_PI_FLAG_ONLINK | ND_OPT_PI_FLAG_AUTO);
  writer.Write<uint32_t>(kValidLifetime);
  writer.Write<uint32_t>(kPreferredLifetime);
  writer.Write<uint32_t>(0);
  WriteAddress(prefix.address, writer);
  return FinishPacket(kLinkLocalGatewayAddress, kAllNodesAddress, writer.size(), output,
                      kDiscoveryHopLimit);
}

MacAddress Ipv6Gateway::GetSolicitedNodeMac(IpAddress target) {
  return GetGroupMac(IpAddress::FromHalves(0, target.low | 0xff00'0000));
}

MacAddress Ipv6Gateway::GetGroupMac(IpAddress group) {
  MacAddress mac = kAllNodesMac;
  StoreInteger<uint32_t>(&mac[2], group.low);
  return mac;
}

size_t Ipv6Gateway::WriteListenerReport(IpAddress group, uint8_t* output) {
  // The Hop-by-Hop header, with the Router Alert for MLD (RFC 2711) and two bytes of padding.
  constexpr std::array<uint8_t, 8> kOptions = {IPPROTO_ICMPV6, 0, 5, 2, 0, 0, 1, 0};
  WriteIpv6Header(kLinkLocalGatewayAddress, group, IPPROTO_HOPOPTS,
                  kOptions.size() + sizeof(mld_hdr), output, /*hop_limit=*/1);
  ByteWriter writer(output + kIpv6HeaderSize);
  writer.WriteBytes(kOptions);
  writer.Write<uint64_t>(uint64_t{MLD_LISTENER_REPORT} << 56);
  WriteAddress(group, writer);
  uint8_t* message = output + kIpv6HeaderSize + kOptions.size();
  StoreInteger<uint16_t>(message + 2, ComputeIcmpChecksum(output, {message, sizeof(mld_hdr)}));
  return kIpv6HeaderSize + writer.size();
}

size_t Ipv6Gateway::WriteNeighborSolicitation(IpAddress target, uint8_t* output) const {
  ByteWriter writer(output + kIpv6HeaderSize);
  writer.Write<uint64_t>(uint64_t{ND_NEIGHBOR_SOLICIT} << 56);
  WriteAddress(target, writer);
  WriteMacOption(ND_OPT_SOURCE_LINKADDR, writer);
  IpAddress group = kSolicitedNodePrefix.address;
  group.low |= target.low & 0xff'ffff;
  return FinishPacket(kLinkLocalGatewayAddress, group, writer.size(), output, kDiscoveryHopLimit);
}

size_t Ipv6Gateway::WriteStationSearch(uint8_t* output) const {
  ByteWriter writer(output + kIpv6HeaderSize);
  writer.Write<uint32_t>(uint32_t{ICMP6_ECHO_REQUEST} << 24);
  writer.Write<uint32_t>(kStationSearchToken);
  return FinishPacket(addresses_.GetIpv6GatewayAddress(host_), kAllNodesAddress, writer.size(),
                      output);
}

bool Ipv6Gateway::IsStationSearchReply(IpPacket packet) {
  return GetIcmpType(packet) == ICMP6_ECHO_REPLY && !packet.is_fragment() &&
         LoadInteger<uint32_t>(&packet.payload()[4]) == kStationSearchToken &&
         ComputeIcmpChecksum(packet.bytes().data(), packet.payload()) == 0;
}

// RFC 4861, sections 7.2.4 and 7.2.8.
size_t Ipv6Gateway::WriteNeighborAdvertisement(const DiscoveryMessage& solicitation,
                                               uint8_t* output) const {
  const bool is_own = HasAddress(solicitation.target);
  if (!is_own && addresses_.FindHost(solicitation.target).value_or(host_) == host_) return 0;
  ByteWriter writer(output + kIpv6HeaderSize);
  writer.Write<uint32_t>(uint32_t{ND_NEIGHBOR_ADVERT} << 24);
  writer.Write<uint32_t>((is_own ? kRouterFlag | kOverrideFlag : 0) |
                         (solicitation.is_unbound() ? 0 : kSolicitedFlag));
  WriteAddress(solicitation.target, writer);
  WriteMacOption(ND_OPT_TARGET_LINKADDR, writer);
  return FinishPacket(is_own ? solicitation.target : kLinkLocalGatewayAddress,
                      solicitation.is_unbound() ? kAllNodesAddress : solicitation.source,
                      writer.size(), output, kDiscoveryHopLimit);
}

size_t Ipv6Gateway::WriteEchoReply(IpPacket request, uint8_t* output) const {
  const Bytes message = request.payload();
  if (request.is_fragment() || request.bytes().size() > host_mtu_ ||
      GetIcmpType(request) != ICMP6_ECHO_REQUEST ||
      ComputeIcmpChecksum(request.bytes().data(), message) != 0) {
    return 0;
  }
  std::ranges::copy(message, output + kIpv6HeaderSize);
  output[kIpv6HeaderSize] = ICMP6_ECHO_REPLY;
  return FinishPacket(request.destination(), request.source(), message.size(), output);
}

size_t Ipv6Gateway::WriteIcmpError(IcmpError error, IpPacket cause, uint8_t* output) const {
  const bool is_for_gateway = error == IcmpError::kPortUnreachable;
  if (!MayCauseIcmpError(cause) || (is_for_gateway && !Gateway::HasUdpDatagram(cause))) return 0;
  constexpr std::array<uint16_t, 4> kTypesAndCodes = {
      ICMP6_DST_UNREACH << 8 | ICMP6_DST_UNREACH_ADDR, ICMP6_PACKET_TOO_BIG << 8,
      ICMP6_TIME_EXCEEDED << 8 | ICMP6_TIME_EXCEED_TRANSIT,
      ICMP6_DST_UNREACH << 8 | ICMP6_DST_UNREACH_NOPORT};
  constexpr size_t kMaxQuotedSize = kMinIpv6Mtu - kIpv6HeaderSize - kIcmpHeaderSize;
  ByteWriter writer(output + kIpv6HeaderSize);
  writer.Write<uint16_t>(kTypesAndCodes[static_cast<size_t>(error)]);
  writer.Write<uint16_t>(0);
  writer.Write<uint32_t>(error == IcmpError::kFragmentationNeeded ? host_mtu_ : 0);
  writer.WriteBytes(cause.bytes().first(std::min(cause.bytes().size(), kMaxQuotedSize)));
  return FinishPacket(
      is_for_gateway ? cause.destination() : addresses_.GetIpv6GatewayAddress(host_),
      cause.source(), writer.size(), output);
}

}  // namespace suvi
