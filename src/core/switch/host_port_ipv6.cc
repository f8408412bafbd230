// What a host port does for IPv6 only; see journal/ipv6-hosts.md.
#include "core/switch/host_port.h"

namespace suvi {

void HostPort::HandleIpv6Packet(Bytes bytes, Bytes source_mac) {
  const std::optional<IpPacket> packet = IpPacket::Parse(bytes);
  if (!packet || !packet->is_ipv6()) return Refuse(RefusalReason::kMalformed);
  if (IsNeighborDiscovery(packet->bytes())) return HandleDiscoveryPacket(*packet, source_mac);
  if (IsIpv6Multicast(packet->destination())) {
    const std::optional<IpAddress> queried_group = ParseListenerQuery(*packet);
    if (!queried_group && !IsListenerReport(*packet)) Refuse(RefusalReason::kUnsupportedType);
    for (const IpAddress group : Ipv6Gateway::kGroups) {
      if (queried_group != group && queried_group != IpAddress()) continue;
      SendGatewayFrame(Ipv6Gateway::GetGroupMac(group), kIpv6EtherType, [&](uint8_t* output) {
        return Ipv6Gateway::WriteListenerReport(group, output);
      });
    }
    return;
  }
  const Ipv6Gateway gateway = GetIpv6Gateway();
  const IpAddress source = packet->source();
  const bool is_for_gateway = gateway.HasAddress(packet->destination());
  const bool is_search_reply = is_for_gateway && Ipv6Gateway::IsStationSearchReply(*packet);
  if (gateway.IsHostAddress(source)) {
    if (!is_search_reply) LearnIpv6Address(source, source_mac, /*is_announcement=*/false);
  } else if (!(is_for_gateway && IsIpv6LinkLocal(source)) && !AcceptSource(source)) {
    return Refuse(RefusalReason::kInvalidSource);
  }
  if (is_search_reply) {
    if (!IsIpv6LinkLocal(source)) LearnIpv6Address(source, source_mac, /*is_announcement=*/true);
    return;
  }
  is_for_gateway ? HandleGatewayPacket(*packet, source_mac) : ForwardPacket(*packet, source_mac);
}

void HostPort::HandleDiscoveryPacket(IpPacket packet, Bytes source_mac) {
  const std::optional<DiscoveryMessage> message = DiscoveryMessage::Parse(packet, source_mac);
  if (!message) return Refuse(RefusalReason::kMalformed);
  LearnIpv6Address(*message);
  switch (message->type) {
    case DiscoveryMessage::Type::kRouterSolicitation:
      if (is_input_stale_) return;
      // Behind a bridge, the port's prefix stays with its station while that answers.
      if (!neighbor_.IsOtherStation(message->sender_mac, context_.now)) {
        return SendRouterAdvertisement(message->sender_mac);
      }
      RequestNeighborIfDue();
      return Refuse(RefusalReason::kInvalidSource);
    case DiscoveryMessage::Type::kNeighborSolicitation:
      SendGatewayFrame(message->sender_mac, kIpv6EtherType, [&](uint8_t* output) {
        return GetIpv6Gateway().WriteNeighborAdvertisement(*message, output);
      });
      return;
    case DiscoveryMessage::Type::kNeighborAdvertisement:
      return;
    case DiscoveryMessage::Type::kRouterAdvertisement:
    case DiscoveryMessage::Type::kRedirect:
      return Refuse(RefusalReason::kUnsupportedType);
  }
}

void HostPort::LearnFromIpv6Packet(Bytes bytes, Bytes source_mac) {
  const std::optional<IpPacket> packet = IpPacket::Parse(bytes);
  if (!packet || !packet->is_ipv6()) return;
  if (IsNeighborDiscovery(packet->bytes())) {
    if (const auto message = DiscoveryMessage::Parse(*packet, source_mac))
      LearnIpv6Address(*message);
  } else if (GetIpv6Gateway().IsHostAddress(packet->source())) {
    LearnIpv6Address(packet->source(), source_mac, /*is_announcement=*/false);
  }
}

void HostPort::LearnIpv6Address(const DiscoveryMessage& message) {
  using enum DiscoveryMessage::Type;
  if (message.type == kRouterAdvertisement || message.type == kRedirect) return;
  const IpAddress address =
      message.type == kNeighborAdvertisement ? message.target : message.source;
  if (GetIpv6Gateway().IsHostAddress(address)) {
    LearnIpv6Address(address, message.sender_mac, /*is_announcement=*/true);
  }
}

// Any station behind a bridge can give itself an address of the prefix. So only the host's default
// address takes the port from a station that still answers, as its IPv4 address does. The address
// for which the port solicits is that station's own, with whichever MAC address.
void HostPort::LearnIpv6Address(IpAddress address, Bytes mac, bool is_announcement) {
  // Only the reply to a search can come from an address behind the host.
  const bool is_in_prefix = !is_announcement || GetIpv6Gateway().IsHostAddress(address);
  const bool is_default = is_in_prefix && address.low == AddressPlan::kHostInterfaceId;
  const bool is_solicited = is_in_prefix && address.low == station_interface_id_;
  MacAddress station;
  std::ranges::copy(mac, station.begin());
  if (is_input_stale_) return;
  if (!is_default && !is_solicited && neighbor_.IsOtherStation(station, context_.now)) {
    return RequestNeighborIfDue();
  }
  is_announcement ? AnnounceNeighbor(mac, /*defers_request=*/is_default)
                  : ObserveNeighbor(mac, /*defers_request=*/is_default);
  if (!is_in_prefix || neighbor_.mac() != station) return;
  station_interface_id_ = address.low;
  is_searching_station_ = false;
}

// The host may have any address of its prefix, and a waiting packet tells which.
void HostPort::ChooseSolicitedAddress() {
  if (unstaged_.empty()) {
    if (Packet* packet = egress_.PopPacket(index_)) unstaged_.PushBack(packet);
  }
  if (unstaged_.empty()) return;
  const IpAddress address = GetDestinationAddress(unstaged_.front()->ip_packet());
  if (GetIpv6Gateway().IsHostAddress(address)) station_interface_id_ = address.low;
}

// A packet for a prefix behind the host names no address to solicit, and a router forwards no
// broadcast frame. The search follows the first request, because other stations answer it too.
void HostPort::StartStationSearch() {
  if (unstaged_.empty()) return;
  const IpAddress address = GetDestinationAddress(unstaged_.front()->ip_packet());
  if (address.is_ipv4() || GetIpv6Gateway().IsHostAddress(address)) return;
  is_searching_station_ = true;
  if (neighbor_.mac() != kBroadcastMac) return;
  neighbor_.RestartResolution();
  RequestNeighborIfDue();
}

void HostPort::SendNeighborSolicitation() {
  if (is_searching_station_) {
    SendGatewayFrame(kAllNodesMac, kIpv6EtherType,
                     [&](uint8_t* output) { return GetIpv6Gateway().WriteStationSearch(output); });
  }
  IpAddress target = context_.config.addresses.GetIpv6HostAddress({context_.config.id, index_});
  target.low = station_interface_id_;
  SendGatewayFrame(Ipv6Gateway::GetSolicitedNodeMac(target), kIpv6EtherType, [&](uint8_t* output) {
    return GetIpv6Gateway().WriteNeighborSolicitation(target, output);
  });
}

void HostPort::SendRouterAdvertisement(const MacAddress& destination) {
  SendGatewayFrame(destination, kIpv6EtherType, [&](uint8_t* output) {
    return GetIpv6Gateway().WriteRouterAdvertisement(output);
  });
}

void HostPort::AdvertiseIfDue() {
  if (!is_connected_ || context_.now < next_advertisement_time_) return;
  next_advertisement_time_ = context_.now + Ipv6Gateway::kAdvertisementInterval;
  SendRouterAdvertisement(neighbor_.mac() != kBroadcastMac ? neighbor_.mac() : kAllNodesMac);
}

}  // namespace suvi
