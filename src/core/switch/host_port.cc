#include "core/switch/host_port.h"

#include "core/wire/flow_hash.h"

namespace suvi {
namespace {

// Linux ignores TCP that is sent to the broadcast address, so packets wait this long for the host
// to answer ARP. A host that never answers pays the delay once.
constexpr Duration kArpTimeout = std::chrono::milliseconds(200);
constexpr Duration kArpInterval = std::chrono::seconds(1);

}  // namespace

HostPort::HostPort(SwitchContext& context, HostPortIndex index, PhysicalLayer& physical_layer,
                   Ingress& ingress, Egress& egress)
    : context_(context),
      physical_layer_(physical_layer),
      ingress_(ingress),
      egress_(egress),
      index_(index),
      gateway_(context.config.addresses, {context.config.id, index}, context.limits.host_mtu),
      is_tap_(context.config.host_ports[index].is_tap) {}

void HostPort::SetConnected(bool is_connected) {
  if (is_connected == is_connected_) return;
  is_connected_ = is_connected;
  host_mac_ = kBroadcastMac;
  first_arp_time_.reset();
  next_arp_time_ = context_.now;
  // Packets stay queued for the next client, but replies were meant for this one.
  staged_.ExtractIf([](const Packet& packet) { return packet.owner == 0; })
      .Drain([&](Packet* reply) {
        staged_byte_count_ -= reply->output_size - kLengthPrefixSize;
        context_.pool.Release(reply);
      });
  staged_gateway_count_ = 0;
  egress_.SetHostConnected(index_, is_connected);
  egress_.SetHostBlocked(index_, false);
  context_.counters.is_host_connected[index_].Set(is_connected);
  context_.RecordEvent(is_connected ? EventKind::kHostConnected : EventKind::kHostDisconnected,
                       index_);
}

void HostPort::HandleFrame(Bytes frame) {
  input_budget_ -= static_cast<double>(frame.size());
  context_.counters.host_ports[index_].rx_frames.Add();
  context_.counters.host_ports[index_].rx_bytes.Add(frame.size());
  auto& refused = context_.counters.refused;
  if (frame.size() < kEthernetHeaderSize) return refused[RefusalReason::kMalformed].Add();
  const Bytes source_mac = frame.subspan(host_mac_.size(), host_mac_.size());
  const bool is_multicast = (source_mac[0] & 1) != 0;
  if (!is_multicast) std::copy(source_mac.begin(), source_mac.end(), host_mac_.begin());

  const auto ether_type = LoadInteger<uint16_t>(&frame[12]);
  const Bytes payload = frame.subspan(kEthernetHeaderSize);
  if (ether_type == kIpv4EtherType) {
    const std::optional<Ipv4Packet> packet = Ipv4Packet::Parse(payload);
    if (!packet) return refused[RefusalReason::kMalformed].Add();
    HandleIpPacket(*packet);
  } else if (ether_type == kArpEtherType) {
    if (!Gateway::IsValidArp(payload)) return refused[RefusalReason::kMalformed].Add();
    SendGatewayFrame(kArpEtherType,
                     [&](uint8_t* output) { return gateway_.WriteArpReply(payload, output); });
  } else {
    refused[RefusalReason::kUnsupportedType].Add();
  }
}

void HostPort::HandleIpPacket(Ipv4Packet packet) {
  SwitchCounters& counters = context_.counters;
  if (packet.destination() == gateway_.address()) {
    const bool is_answered = SendGatewayFrame(
        kIpv4EtherType, [&](uint8_t* output) { return gateway_.WriteEchoReply(packet, output); });
    if (!is_answered) counters.refused[RefusalReason::kUnsupportedType].Add();
    return;
  }
  const std::optional<HostLocation> destination =
      context_.config.addresses.FindHost(packet.destination());
  if (!destination) return DropPacket(packet, LossReason::kNoSuchHost, IcmpError::kHostUnreachable);
  if (packet.bytes().size() > context_.limits.host_mtu) {
    return DropPacket(packet, LossReason::kTooBig, IcmpError::kFragmentationNeeded);
  }
  if (packet.ttl() < 2) return DropPacket(packet, LossReason::kHostTtl, IcmpError::kTimeExceeded);

  const uint32_t flow_hash = HashFlow(GetFlowKey(packet));
  if (is_tap_ && !ingress_.buffers().HasRoomForFlow(index_, flow_hash)) {
    return counters.refused[RefusalReason::kTapOverflow].Add();
  }
  counters.accepted.Add();
  counters.accepted_bytes.Add(packet.bytes().size());
  ingress_.Accept(index_, packet, flow_hash, *destination);
}

void HostPort::DropPacket(Ipv4Packet packet, LossReason reason, IcmpError error) {
  context_.counters.accepted.Add();
  context_.counters.dropped[reason].Add();
  SendGatewayFrame(kIpv4EtherType,
                   [&](uint8_t* output) { return gateway_.WriteIcmpError(error, packet, output); });
}

template <typename Writer>
bool HostPort::SendGatewayFrame(uint16_t ether_type, Writer write) {
  if (staged_gateway_count_ == SwitchLimits::kGatewayBuffer) return false;
  Packet* packet = context_.pool.Allocate();
  packet->ip_size = write(packet->ip_packet());
  if (packet->ip_size == 0) {
    context_.pool.Release(packet);
    return false;
  }
  ++staged_gateway_count_;
  Stage(packet, ether_type);
  return true;
}

void HostPort::Stage(Packet* packet, uint16_t ether_type) {
  const size_t frame_size = kEthernetHeaderSize + packet->ip_size;
  packet->SetOutputWithHeader(kLengthPrefixSize + kEthernetHeaderSize);
  ByteWriter writer(packet->output().data());
  writer.Write<uint32_t>(frame_size);
  writer.WriteBytes(host_mac_);
  writer.WriteBytes(gateway_.mac());
  writer.Write<uint16_t>(ether_type);
  packet->ready_time = physical_layer_.ScheduleFrame(index_, frame_size, packet->ready_time);
  staged_.PushBack(packet);
  staged_byte_count_ += frame_size;
}

bool HostPort::ResolveMac() {
  if (host_mac_ != kBroadcastMac || !egress_.HasPackets(index_)) return true;
  if (context_.now >= next_arp_time_) {
    SendGatewayFrame(kArpEtherType,
                     [&](uint8_t* output) { return gateway_.WriteArpRequest(output); });
    next_arp_time_ = context_.now + kArpInterval;
  }
  if (!first_arp_time_) first_arp_time_ = context_.now;
  return context_.now >=
         *first_arp_time_ + std::min(kArpTimeout, context_.config.settings.hold_timeout / 2);
}

TimePoint HostPort::Transmit() {
  if (!is_connected_ || (staged_.empty() && !egress_.HasPackets(index_))) return kNever;
  const bool is_mac_resolved = ResolveMac();
  const PortStatus status = physical_layer_.GetHostPortStatus(index_);
  double budget = status.send_budget;
  while (budget > 0) {
    while (is_mac_resolved && static_cast<double>(staged_byte_count_) < budget &&
           staged_.size() < DatagramBatch::kMaxPieceCount &&
           (staged_.empty() || HasCrossedLink(*staged_.back()))) {
      Packet* packet = egress_.PopPacket(index_);
      if (packet == nullptr) break;
      Stage(packet, kIpv4EtherType);
    }
    if (staged_.empty())
      return is_mac_resolved ? kNever : context_.now + context_.limits.probe_period;
    budget -= static_cast<double>(WriteStagedFrames());
    const bool is_blocked = !staged_.empty() && HasCrossedLink(*staged_.front());
    egress_.SetHostBlocked(index_, is_blocked);
    // The driver runs a batch when the host reads again.
    if (is_blocked) return kNever;
    if (!staged_.empty())
      return context_.now + (staged_.front()->ready_time - context_.driver_time);
  }
  const bool has_more = !staged_.empty() || egress_.HasPackets(index_);
  return has_more ? GetNextSendTime(context_.now, status.rate, budget) : kNever;
}

// Returns the number of frame bytes that were written.
size_t HostPort::WriteStagedFrames() {
  std::array<iovec, DatagramBatch::kMaxPieceCount> frames;
  size_t frame_count = 0;
  for (Packet* packet = staged_.front();
       packet != nullptr && frame_count < frames.size() && HasCrossedLink(*packet);
       packet = packet->next) {
    frames[frame_count++] = {packet->output().data(), packet->output_size};
  }
  if (frame_count == 0) return 0;
  const size_t old_byte_count = staged_byte_count_;
  size_t written_count = physical_layer_.WriteFrames(index_, std::span(frames).first(frame_count));
  HostPortCounters& counters = context_.counters.host_ports[index_];
  counters.tx_frames.Add(written_count);
  if (written_count < frame_count) counters.blocked_writes.Add();
  for (; written_count > 0; --written_count) {
    Packet* packet = staged_.PopFront();
    staged_byte_count_ -= packet->output_size - kLengthPrefixSize;
    if (packet->owner != 0) {
      egress_.HandleWritten(index_, packet);
    } else {
      --staged_gateway_count_;
      context_.pool.Release(packet);
    }
  }
  counters.tx_bytes.Add(old_byte_count - staged_byte_count_);
  return old_byte_count - staged_byte_count_;
}

}  // namespace suvi
