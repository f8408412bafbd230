#include "core/switch/host_port.h"

#include <netinet/ip.h>

#include "core/gateway/dhcp.h"
#include "core/switch/segment_batching.h"
#include "core/wire/flow_hash.h"

namespace suvi {
namespace {

// A write of this many bytes makes the cost of its system call negligible. More staged frames would
// leave the cache, and each write to a full socket would list them all again.
constexpr double kMaxStagedSize = 256 << 10;
// Each kind of ICMP error takes at most 2% of the host's link (RFC 1812, section 4.3.2.8):
// one for each time that it could carry this many bytes, after a burst.
constexpr double kLinkBytesPerError = 30'000;
constexpr int kErrorBurstCount = 16;
// The same for the requests that refresh the host's MAC address, which then take about 1%.
constexpr double kLinkBytesPerRequest = 12'500;
// For new sessions, their routes, and a request, none of which has a full packet's size.
constexpr int kPeriodsToResume = 30;
constexpr int kRoundTripsToResume = 4;
constexpr size_t kMinRunsPerWindow = 2;

bool IsMulticast(Bytes mac) { return (mac[0] & 1) != 0; }

MacAddress LoadMacAddress(Bytes bytes) {
  MacAddress address;
  std::copy_n(bytes.begin(), address.size(), address.begin());
  return address;
}

// A bridge floods such frames to the port when it does not know where their destination is.
bool IsForOtherStation(Bytes frame, const MacAddress& own_mac) {
  MacAddress destination;
  std::copy_n(frame.begin(), destination.size(), destination.begin());
  // A device with IFF_NOARP sends to its own address.
  return destination != own_mac && destination != MacAddress{} &&
         !std::ranges::equal(destination, frame.subspan(destination.size(), destination.size()));
}

// A bridge with two ports returns a ToR's broadcast frames to the fabric.
bool IsFromGateway(Bytes frame) {
  const Bytes source = frame.subspan(sizeof(MacAddress), sizeof(MacAddress));
  return std::ranges::equal(source, AddressPlan::GetGatewayMac(LoadInteger<uint16_t>(&source[4])));
}

}  // namespace

HostPort::HostPort(SwitchContext& context, HostPortIndex index, HostLinks& host_links,
                   Ingress& ingress, Egress& egress, RackEcho& echo)
    : context_(context),
      transaction_(context.custody->transaction()),
      host_links_(host_links),
      ingress_(ingress),
      egress_(egress),
      echo_(echo),
      index_(index),
      gateway_(context.config.addresses, {context.config.id, index}, context.limits.host_mtu),
      neighbor_(context.config.settings.hold_timeout) {
  const HostRecord& host = context.custody->header().hosts[index];
  if (host.is_valid) neighbor_ = Neighbor(context.config.settings.hold_timeout, host.mac);
  reply_permits_.InheritRange(context.counters.reply_ranges[index], context.now);
}

void HostPort::ResetNeighbor() {
  neighbor_ = Neighbor(context_.config.settings.hold_timeout);
  is_station_confirmed_ = is_searching_station_ = false;
  has_earlier_neighbor_ = true;
  context_.custody->CommitHost(index_, {});
}

void HostPort::SetConnected(bool is_connected) {
  if (is_connected == is_connected_) return;
  is_connected_ = is_connected;
  // The kernel has taken all that was written to a TAP device.
  if (!is_connected && is_coalescing_) egress_.RecordHostRead(index_);
  // Only a TAP device, whose port coalesces, stays attached through a crash of the ToR.
  if (!is_connected || !is_coalescing_) ResetNeighbor();
  // Packets wait for the next client's MAC address, but replies were meant for this client.
  staged_.ExtractIf([](const Packet& packet) { return packet.owner == 0; })
      .Drain([&](Packet* reply) { context_.Discard(reply, DiscardReason::kGatewayFrame); });
  unstaged_.Drain([&](Packet* packet) { staged_.PushBack(packet); });
  unstaged_ = std::exchange(staged_, {});
  staged_byte_count_ = staged_gateway_count_ = 0;
  is_write_blocked_ = false;
  if (is_connected) {
    next_advertisement_time_ = context_.now + Ipv6Gateway::kFirstAdvertisementDelay;
    history_.RecordConnection();
    neighbor_.DivideResolutionTimeout(history_.GetResolutionDivisor());
    // The request precedes the waiting packets even if this batch shows the client's address. A
    // client that reads nothing, or only the answer to its own request, then reads no packet.
    if (!is_coalescing_ && HasPackets()) RequestNeighborIfDue();
  }
  egress_.SetHostConnected(index_, is_connected);
  egress_.SetHostBlocked(index_, false);
  context_.counters.is_host_connected[index_].Set(is_connected);
  context_.RecordEvent(is_connected ? EventKind::kHostConnected : EventKind::kHostDisconnected,
                       index_);
}

void HostPort::RecordProgress() {
  history_.RecordRead();
  egress_.RecordHostRead(index_);
}

// A TAP port has traffic that cannot be paused, and would lose what the ToR does not take.
void HostPort::SetCoalescing(bool is_coalescing) {
  is_coalescing_ = is_coalescing;
  ingress_.SetPausable(index_, !is_coalescing);
}

// After a stall that long, other ToRs have probably given up what waits here, and TCP would take
// its age for the round trip. They say so once the sessions and routes are back.
void HostPort::HandleStall(Duration duration) {
  neighbor_.HandleStall(duration);
  // A blocked port must go on showing its host's progress.
  if (duration > kRetentionHoldTimeouts * context_.config.settings.hold_timeout && !resume_time_ &&
      !is_write_blocked_) {
    resume_time_ = context_.now + std::max(kPeriodsToResume * context_.config.probe_period(),
                                           kRoundTripsToResume * context_.config.probe_round_trip);
  }
}

void HostPort::DiscardAbandonedFrames() {
  std::exchange(staged_, {}).Drain([&](Packet* packet) {
    const size_t frame_size = packet->output_size - kLengthPrefixSize;
    if (packet->owner != 0 && egress_.DiscardIfAbandoned(index_, packet)) {
      staged_byte_count_ -= frame_size;
    } else {
      staged_.PushBack(packet);
    }
  });
}

ClassSet HostPort::GetAcceptedClasses() const {
  return CanAcceptAnyClass() ? ingress_.ledger().GetClassesWithCapacity(index_) : 0;
}

size_t HostPort::GetMaxRunPacketCount(IpAddress destination, TrafficClass traffic_class) {
  size_t max_count = context_.config.max_run_packet_count;
  if (max_count == 1) return 1;
  const std::optional<HostLocation> host = context_.config.addresses.FindOwner(destination);
  if (!host || !ReserveRunSlot()) return 1;
  max_count = std::min(max_count,
                       ingress_.GetRunLimit(host->rack).GetPacketCount(context_.config.settings));
  const double size = ingress_.GetWindowSize({*host, traffic_class}) / kMinRunsPerWindow;
  return static_cast<size_t>(std::clamp<double>(size / context_.limits.host_mtu, 1, max_count));
}

void HostPort::HandleFrame(Bytes frame, size_t packet_count) {
  input_packet_count_ = packet_count;
  transaction_.Count(context_.counters.host_ports[index_].rx_frames, packet_count);
  transaction_.Count(context_.counters.host_ports[index_].rx_bytes,
                     frame.size() + (packet_count - 1) * kEthernetHeaderSize);
  DispatchFrame(frame);
  transaction_.Commit();
}

void HostPort::LearnMacAddress(Bytes frame) {
  if (frame.size() < kEthernetHeaderSize || IsFromGateway(frame)) return;
  is_input_stale_ = false;
  const auto ether_type = LoadInteger<uint16_t>(&frame[12]);
  const Bytes payload = frame.subspan(kEthernetHeaderSize);
  const auto packet = ether_type == kIpv4EtherType ? IpPacket::Parse(payload) : std::nullopt;
  if (packet && packet->source() == gateway_.host_address()) {
    ObserveNeighbor(frame.subspan(sizeof(MacAddress), sizeof(MacAddress)));
  } else if (ether_type == kArpEtherType && Gateway::IsValidArp(payload) &&
             Gateway::GetArpSender(payload) == gateway_.host_address()) {
    AnnounceNeighbor(Gateway::GetArpSenderMac(payload));
  } else if (ether_type == kIpv6EtherType && context_.config.addresses.has_ipv6()) {
    LearnFromIpv6Packet(payload, frame.subspan(sizeof(MacAddress), sizeof(MacAddress)));
  }
  transaction_.Commit();
}

void HostPort::DispatchFrame(Bytes frame) {
  if (frame.size() < kEthernetHeaderSize) return Refuse(RefusalReason::kMalformed);
  if (IsMulticast(frame) ? IsFromGateway(frame) : IsForOtherStation(frame, gateway_.mac()))
    return Refuse(RefusalReason::kUnsupportedType);
  const auto ether_type = LoadInteger<uint16_t>(&frame[12]);
  const Bytes payload = frame.subspan(kEthernetHeaderSize);
  if (ether_type == kIpv4EtherType) {
    const std::optional<IpPacket> packet = IpPacket::Parse(payload);
    if (!packet || packet->is_ipv6()) return Refuse(RefusalReason::kMalformed);
    HandleIpv4Packet(*packet, frame.subspan(sizeof(MacAddress), sizeof(MacAddress)));
  } else if (ether_type == kArpEtherType) {
    if (!Gateway::IsValidArp(payload)) return Refuse(RefusalReason::kMalformed);
    HandleArp(payload);
  } else if (ether_type == kIpv6EtherType && context_.config.addresses.has_ipv6()) {
    HandleIpv6Packet(payload, frame.subspan(sizeof(MacAddress), sizeof(MacAddress)));
  } else {
    Refuse(RefusalReason::kUnsupportedType);
  }
}

void HostPort::HandleArp(Bytes arp) {
  const Bytes sender_mac = Gateway::GetArpSenderMac(arp);
  if (Gateway::GetArpSender(arp) == gateway_.host_address()) {
    is_searching_station_ = false;
    AnnounceNeighbor(sender_mac);
  }
  SendGatewayFrame(sender_mac, kArpEtherType,
                   [&](uint8_t* output) { return gateway_.WriteArpReply(arp, output); });
}

void HostPort::HandleDhcpPacket(IpPacket packet) {
  const std::optional<DhcpRequest> request = DhcpRequest::Parse(packet);
  if (!request) return Refuse(RefusalReason::kMalformed);
  if (!request->is_supported) return Refuse(RefusalReason::kUnsupportedType);
  const DhcpServer server(context_.config.addresses, {context_.config.id, index_},
                          context_.limits.host_mtu);
  const DhcpType reply_type = server.ChooseReply(*request);
  if (reply_type == DhcpType::kNone || is_input_stale_) return;
  // Behind a bridge, the port's one address stays with its station while that answers ARP.
  if (neighbor_.IsOtherStation(request->client_mac, context_.now)) {
    RequestNeighborIfDue();
    return Refuse(RefusalReason::kInvalidSource);
  }
  if (reply_type == DhcpType::kAck) AnnounceNeighbor(request->client_mac);
  SendGatewayFrame(
      DhcpServer::IsReplyBroadcast(*request, reply_type) ? kBroadcastMac : request->client_mac,
      kIpv4EtherType,
      [&](uint8_t* output) { return server.WriteReply(*request, reply_type, output); });
}

void HostPort::AnnounceNeighbor(Bytes mac, bool defers_request) {
  if (IsMulticast(mac) || is_input_stale_) return;
  const Duration interval =
      std::clamp(context_.config.host_ports[index_].rate.GetTransferTime(kLinkBytesPerRequest),
                 Neighbor::kMinRefreshInterval, Neighbor::kRequestInterval);
  neighbor_.RecordAnnouncement(LoadMacAddress(mac), context_.now, interval);
  ConfirmNeighbor(LoadMacAddress(mac), defers_request);
}

// A stream has its frames in the order in which they were sent. On a TAP port, which coalesces, a
// frame can have waited behind any number of later ones.
void HostPort::ObserveNeighbor(Bytes mac, bool defers_request) {
  if (IsMulticast(mac) || is_input_stale_) return;
  const MacAddress address = LoadMacAddress(mac);
  if (address != neighbor_.mac() || !neighbor_.is_resolved()) [[unlikely]] {
    if (address != neighbor_.mac() && neighbor_.RenewFormerAddress(address, context_.now)) return;
    if (is_coalescing_ && (neighbor_.mac() != kBroadcastMac || has_earlier_neighbor_)) {
      return neighbor_.Propose(address);
    }
  }
  ConfirmNeighbor(address, defers_request && !is_coalescing_);
}

inline void HostPort::ConfirmNeighbor(const MacAddress& address, bool defers_request) {
  is_station_confirmed_ = true;
  if (address != neighbor_.mac()) [[unlikely]] {
    station_interface_id_ = AddressPlan::kHostInterfaceId;
    transaction_.Write(&context_.custody->header().hosts[index_], HostRecord{address, true});
    staged_.ForEach([&](Packet& packet) {
      if (packet.owner == 0) return;
      std::copy(address.begin(), address.end(), &packet.output()[kLengthPrefixSize]);
    });
  }
  neighbor_.Confirm(address, context_.now, defers_request);
}

void HostPort::HandleGatewayPacket(IpPacket packet, Bytes source_mac) {
  const auto write_reply = [&](uint8_t* output) {
    return packet.is_ipv6() ? GetIpv6Gateway().WriteEchoReply(packet, output)
                            : gateway_.WriteEchoReply(packet, output);
  };
  if (SendGatewayFrame(source_mac, GetEtherType(packet.bytes().data()), write_reply)) return;
  Refuse(RefusalReason::kUnsupportedType);
  SendIcmpError(IcmpError::kPortUnreachable, packet, source_mac);
}

bool HostPort::AcceptSource(IpAddress source) {
  const AddressPlan& addresses = context_.config.addresses;
  if (addresses.IsSourcePermitted({context_.config.id, index_}, source)) return true;
  if (addresses.IsInRackSubnet(source) || !IsRoutable(source)) return false;
  const SourcePermits& permits = context_.counters.source_permits;
  return (!permits.IsRevoked(index_, context_.counters.host_ports[index_].GetReadSize()) &&
          permits.HasEntry(index_, source)) ||
         reply_permits_.ContainsAddress(source, context_.now);
}

inline void HostPort::PermitReplies(const Packet& packet) {
  const IpAddress address = GetDestinationAddress(packet.ip_packet());
  if (address == gateway_.host_address()) return;
  const AddressPlan& addresses = context_.config.addresses;
  if (addresses.IsInRackSubnet(address) ||
      addresses.FindPrefixOwner(address) == HostLocation{context_.config.id, index_}) {
    return;
  }
  reply_permits_.AddAddress(address, context_.now);
  context_.counters.reply_ranges[index_].AddAddress(address, context_.now,
                                                    context_.config.settings.hold_timeout);
}

void HostPort::HandleIpv4Packet(IpPacket packet, Bytes source_mac) {
  const auto source = LoadInteger<Ipv4Address>(&packet.bytes()[offsetof(iphdr, saddr)]);
  const auto destination = LoadInteger<Ipv4Address>(&packet.bytes()[offsetof(iphdr, daddr)]);
  if ((destination == INADDR_BROADCAST || destination == gateway_.address()) &&
      IsDhcpPacket(packet)) {
    return HandleDhcpPacket(packet);
  }
  if (source == gateway_.host_address()) {
    ObserveNeighbor(source_mac);
  } else if (!AcceptSource(source)) {
    return Refuse(RefusalReason::kInvalidSource);
  }
  if (destination == gateway_.address()) return HandleGatewayPacket(packet, source_mac);
  if (packet.protocol() == IPPROTO_ICMP) {
    const std::optional<uint64_t> token = Gateway::ParsePingReply(packet);
    if (token) return HandleEchoReply(destination, TimePoint(Duration(*token)));
  }
  ForwardPacket(packet, source_mac);
}

void HostPort::ForwardPacket(IpPacket packet, Bytes source_mac) {
  SwitchCounters& counters = context_.counters;
  const AddressPlan& addresses = context_.config.addresses;
  const size_t packet_count = input_packet_count_;
  const size_t size = GetTotalPacketSize(packet, packet_count);
  transaction_.Count(counters.accepted, packet_count);
  transaction_.Count(counters.host_ports[index_].accepted, packet_count);
  transaction_.Count(counters.accepted_bytes, size);
  const auto drop_packet = [&](LossReason reason, IcmpError error) {
    transaction_.Count(counters.dropped[reason], packet_count);
    transaction_.Count(counters.host_ports[index_].given_up, packet_count);
    SendIcmpError(error, packet, source_mac);
  };
  const FlowKey flow = GetFlowKey(packet);
  const std::optional<HostLocation> destination = addresses.FindOwner(flow.destination);
  if (!destination) return drop_packet(LossReason::kNoSuchHost, IcmpError::kHostUnreachable);
  if (GetLargestPacketSize(packet.bytes().data(), size, packet_count) > context_.limits.host_mtu) {
    return drop_packet(LossReason::kTooBig, IcmpError::kFragmentationNeeded);
  }
  if (packet.ttl() < 2) return drop_packet(LossReason::kHostTtl, IcmpError::kTimeExceeded);
  if (*destination == HostLocation{context_.config.id, index_} && flow.source != flow.destination &&
      loop_filter_.IsLooping(flow, packet.ttl(), context_.now)) {
    return drop_packet(LossReason::kNoSuchHost, IcmpError::kHostUnreachable);
  }

  const TrafficClass traffic_class = context_.classes.Classify(packet.dscp(), flow);
  last_class_ = traffic_class;
  HostClassCounters::Direction& sent = counters.host_classes[index_][traffic_class].sent;
  transaction_.Count(sent.packets, packet_count);
  transaction_.Count(sent.bytes, size);
  ingress_.AcceptPacket(index_, packet, HashFlow(flow), *destination, traffic_class, packet_count);
}

void HostPort::SendIcmpError(IcmpError error, IpPacket cause, Bytes destination_mac) {
  TimePoint& next_time = next_error_times_.try_emplace(error, TimePoint::min()).first->second;
  const auto write_error = [&](uint8_t* output) {
    if (cause.is_ipv6()) return GetIpv6Gateway().WriteIcmpError(error, cause, output);
    return error == IcmpError::kPortUnreachable ? gateway_.WritePortUnreachable(cause, output)
                                                : gateway_.WriteIcmpError(error, cause, output);
  };
  if (context_.now < next_time ||
      !SendGatewayFrame(destination_mac, GetEtherType(cause.bytes().data()), write_error))
    return;
  const Duration interval =
      context_.config.host_ports[index_].rate.GetTransferTime(kLinkBytesPerError);
  next_time = std::max(next_time, context_.now - kErrorBurstCount * interval) + interval;
}

void HostPort::SendHostUnreachable(const Packet& packet) {
  if (!is_connected_) return;
  const auto cause = IpPacket::Parse(Bytes(packet.ip_packet(), packet.ip_size));
  // The last port inherits the packets of ports that were removed.
  if (cause && AcceptSource(cause->source())) {
    SendIcmpError(IcmpError::kHostUnreachable, *cause, neighbor_.mac());
  }
}

void HostPort::SendEchoRequest(HostLocation source, TimePoint send_time) {
  if (!is_connected_) return;
  ++pending_echo_count_;
  RequestNeighborIfDue();
  SendGatewayFrame(neighbor_.mac(), kIpv4EtherType, [&](uint8_t* output) {
    return gateway_.WritePingRequest(context_.config.addresses.GetHostAddress(source),
                                     send_time.time_since_epoch().count(), output);
  });
}

void HostPort::HandleEchoReply(IpAddress destination, TimePoint send_time) {
  const std::optional<HostLocation> source = context_.config.addresses.FindHost(destination);
  if (!source || pending_echo_count_ == 0) return Refuse(RefusalReason::kUnsupportedType);
  --pending_echo_count_;
  echo_.HandleHostReply(index_, *source, send_time);
}

void HostPort::WriteHeader(const Packet& packet, Bytes destination_mac, uint16_t ether_type) {
  // The ingress ToR marks only a run's first header, which is all that a commit can undo.
  if (packet.packet_count > 1 && HasCongestionMark(packet.ip_packet())) {
    ForEachIpHeader(packet.ip_packet(), packet.ip_size, packet.packet_count, MarkCongestion);
  }
  ByteWriter writer(packet.output().data());
  // See GetPrefixedPacketCount.
  writer.Write<uint32_t>((packet.packet_count - 1) << 24 | (kEthernetHeaderSize + packet.ip_size));
  writer.WriteBytes(destination_mac.first<sizeof(MacAddress)>());
  writer.WriteBytes(gateway_.mac());
  writer.Write<uint16_t>(ether_type);
}

void HostPort::Stage(Packet* packet) {
  const size_t frame_size = kEthernetHeaderSize + packet->ip_size;
  packet->SetOutputWithHeader(kLengthPrefixSize + kEthernetHeaderSize);
  if (is_coalescing_) {
    // Without a send budget, this bounds the burst that follows a pause of the switch.
    packet->ready_time = std::max(packet->ready_time, context_.now - context_.limits.probe_period);
  }
  packet->ready_time = host_links_.ScheduleFrame(
      index_, packet->ip_size + packet->packet_count * kEthernetHeaderSize,
      std::max(packet->ready_time, available_time_));
  staged_.PushBack(packet);
  staged_byte_count_ += frame_size;
}

void HostPort::StagePackets(double max_size) {
  const Packet* first = nullptr;
  while (static_cast<double>(staged_byte_count_) < max_size &&
         staged_.size() < DatagramBatch::kMaxPieceCount &&
         (staged_.empty() || HasCrossedLink(*staged_.back()))) {
    const bool was_staged = !unstaged_.empty();
    Packet* packet = was_staged ? unstaged_.PopFront() : egress_.PopPacket(index_);
    if (packet == nullptr) break;
    if (was_staged && egress_.DiscardIfAbandoned(index_, packet)) continue;
    Stage(packet);
    PrefetchBytes(packet->output().data(),
                  kLengthPrefixSize + kEthernetHeaderSize + kMinIpv4HeaderSize);
    egress_.log().PrefetchChannel({packet->source_rack, index_, packet->traffic_class});
    if (first == nullptr) first = packet;
  }
  // A packet that has waited is not in the cache, so its bytes are read in a second pass.
  for (const Packet* packet = first; packet != nullptr; packet = packet->next) {
    PermitReplies(*packet);
    WriteHeader(*packet, neighbor_.mac(), GetEtherType(packet->ip_packet()));
  }
}

void HostPort::RequestNeighborIfDue() {
  if (!neighbor_.PollRequest(context_.now)) return;
  history_.RecordArpRequest();
  // A request that began to cross the link only now would delay the packets by a whole batch.
  context_.pool.SetReadyTime(context_.previous_batch_time);
  SendGatewayFrame(kBroadcastMac, kArpEtherType,
                   [&](uint8_t* output) { return gateway_.WriteArpRequest(output); });
  if (context_.config.addresses.has_ipv6()) SendNeighborSolicitation();
  context_.pool.SetReadyTime(context_.now);
}

TimePoint HostPort::ResolveNeighbor() {
  if (!HasPackets()) return kNever;
  if (!is_station_confirmed_ && context_.config.addresses.has_ipv6()) ChooseSolicitedAddress();
  RequestNeighborIfDue();
  if (!neighbor_.is_resolved() && neighbor_.GetSendTime() <= context_.now) {
    HandleResolutionTimeout();
  }
  return neighbor_.GetSendTime();
}

void HostPort::HandleResolutionTimeout() {
  if (const std::optional<MacAddress> mac = neighbor_.proposed_mac()) {
    neighbor_.RecordAnnouncement(*mac, context_.now, Neighbor::kRequestInterval);
    ConfirmNeighbor(*mac, /*defers_request=*/false);
    transaction_.Commit();
  } else if (context_.config.addresses.has_ipv6() && !is_searching_station_) {
    StartStationSearch();
  }
}

TimePoint HostPort::GetCoalescingDeadline(Rate rate) const {
  const TimePoint deadline = staged_.front()->ready_time +
                             GetSegmentTimeout(rate, context_.limits.host_mtu, staged_byte_count_);
  const Packet& last = *staged_.back();
  return HasCrossedLink(last) ? deadline : std::min(deadline, last.ready_time);
}

TimePoint HostPort::Transmit() {
  // The host whose address was recovered after a crash has not stayed attached.
  if (!is_connected_ && neighbor_.mac() != kBroadcastMac) ResetNeighbor();
  // The link's idle time is lost to the packets that waited for the host.
  if (was_host_unavailable_) available_time_ = context_.now;
  was_host_unavailable_ = resume_time_ || !is_connected_;
  if (resume_time_) {
    if (context_.now < *resume_time_) return *resume_time_;
    resume_time_.reset();
    DiscardAbandonedFrames();
  }
  if (!is_connected_ || (staged_.empty() && !HasPackets())) return kNever;
  if (egress_.TakeNewSeal(index_)) DiscardAbandonedFrames();
  const TimePoint send_time = ResolveNeighbor();
  was_host_unavailable_ = send_time > context_.now && HasPackets();
  const PortStatus status = host_links_.GetHostPortStatus(index_);
  if (status.turn_wait > Duration::zero()) return context_.now + status.turn_wait;
  // The budget is too small for frames that wait. Their ready times keep the link's rate.
  double budget = is_coalescing_ ? std::numeric_limits<double>::infinity() : status.send_budget;
  while (budget > 0) {
    if (send_time <= context_.now) StagePackets(std::min(budget, kMaxStagedSize));
    if (staged_.empty()) return send_time <= context_.now ? kNever : send_time;
    const size_t complete_count =
        is_coalescing_
            ? MoveCompleteSegmentsToFront(staged_, context_.now, context_.limits.host_mtu)
            : 0;
    if (is_coalescing_ && complete_count == 0) {
      const TimePoint deadline = GetCoalescingDeadline(status.rate);
      if (deadline > context_.now) return deadline;
    }
    budget -=
        static_cast<double>(WriteStagedFrames(complete_count > 0 ? complete_count : SIZE_MAX));
    if (complete_count > 0 && !is_write_blocked_) {
      egress_.SetHostBlocked(index_, false);
      continue;
    }
    const bool is_blocked = !staged_.empty() && HasCrossedLink(*staged_.front());
    egress_.SetHostBlocked(index_, is_blocked);
    // The driver runs a batch when the host reads again.
    was_host_unavailable_ |= is_blocked;
    if (is_blocked) return kNever;
    if (!staged_.empty()) return staged_.front()->ready_time;
  }
  const bool has_more = !staged_.empty() || HasPackets();
  return has_more ? GetNextSendTime(context_.now, status.rate, budget) : kNever;
}

// Returns the number of frame bytes that were written.
size_t HostPort::WriteStagedFrames(size_t max_frame_count) {
  // On the stack, they would move all deeper calls to other pages.
  thread_local std::vector<iovec> frames(WriteProgress::kMaxFrameCount);
  thread_local std::vector<FrameEntry> entries(WriteProgress::kMaxFrameCount);
  size_t frame_count = 0;
  for (Packet* packet = staged_.front();
       packet != nullptr && frame_count < std::min(frames.size(), max_frame_count) &&
       HasCrossedLink(*packet);
       packet = packet->next) {
    entries[frame_count] = egress_.DescribeFrame(index_, *packet);
    frames[frame_count++] = {packet->output().data(), packet->output_size};
  }
  if (frame_count == 0) return 0;
  const size_t old_byte_count = staged_byte_count_;
  egress_.log().BeginWrite(index_, std::span(entries).first(frame_count));
  size_t written_count = host_links_.WriteFrames(index_, std::span(frames).first(frame_count));
  egress_.log().FinishWrite(index_, std::span(entries).first(written_count));
  is_write_blocked_ = written_count < frame_count;
  if (is_write_blocked_) context_.counters.host_ports[index_].blocked_writes.Add();
  for (; written_count > 0; --written_count) {
    Packet* packet = staged_.PopFront();
    staged_byte_count_ -= packet->output_size - kLengthPrefixSize;
    if (packet->owner != 0) {
      history_.RecordPacketWrite();
      egress_.HandleWritten(index_, packet);
    } else {
      --staged_gateway_count_;
      egress_.RecordHostProgress(index_);
      context_.pool.Release(packet);
    }
  }
  return old_byte_count - staged_byte_count_;
}

}  // namespace suvi
