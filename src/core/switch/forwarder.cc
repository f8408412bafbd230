#include "core/switch/forwarder.h"

namespace suvi {
namespace {

// What one send carries besides the headers of its datagrams.
constexpr size_t kMaxSendSize = 63000;

}  // namespace

Forwarder::Forwarder(SwitchContext& context, const RouteTable& routes, std::vector<Link>& links,
                     DatagramWriter& writer)
    : context_(context),
      routes_(routes),
      links_(links),
      writer_(writer),
      selector_(context, routes, links),
      neighbors_(context.config.ports) {}

bool Forwarder::HasQueueCapacity(RackId rack) const {
  for (const PortIndex port : routes_.GetRoute(rack).next_hops) {
    const LinkQueue& queue = links_[port].queue();
    if (queue.packet_count() >= context_.limits.transit_buffer) continue;
    if (links_[port].GetBacklog() < 0 || queue.byte_count() == 0) return true;
  }
  return false;
}

PortSet Forwarder::GetCandidates(RoutedRecord record, size_t hop_count) const {
  const auto& route = routes_.GetRoute(record.destination_rack());
  if (route.next_hops.empty() || hop_count >= kMaxHopCount) return {};
  PortSet visited_ports;
  for (size_t index = 0; index < hop_count; ++index) {
    neighbors_.InsertPort(record.GetVisited(index), visited_ports);
  }
  const PortSet candidates = route.next_hops - visited_ports;
  const size_t max_distance = kMaxHopCount - hop_count;
  if (!candidates.empty() && route.summary.distance <= max_distance) return candidates;
  return routes_.FindAlternateHop(record.destination_rack(), visited_ports, max_distance);
}

PortSet Forwarder::GetCandidates(const Packet& packet) const {
  const RoutedRecord record(packet.output());
  return GetCandidates(record, record.visited_count() - 1);
}

// Reads the original rather than the copy, whose stores may still wait for their cache lines.
void Forwarder::Forward(RoutedRecord record, TimePoint ready_time) {
  Packet* packet = context_.pool.CopyRecord(record.bytes());
  packet->ready_time = ready_time;
  packet->output_size = AppendVisited(packet->buffer, packet->output_size, context_.config.label);
  if (record.is_data()) {
    packet->buffer[kQueueDelayOffset] =
        std::max(record.queue_delay(), context_.overload.input_delay());
  }
  packet->usable_ports = GetCandidates(record, record.visited_count());
  if (const std::optional<PortIndex> port = Enqueue(packet, record)) TransmitIfFull(*port);
}

void Forwarder::OriginateData(Packet* packet, PathTiming timing, bool is_retransmission) {
  packet->usable_ports = GetCandidates(*packet);
  if (packet->usable_ports.empty()) return Park(packet);
  packet->hop =
      selector_.SelectFirstHop(packet->output(), packet->usable_ports, timing, is_retransmission);
  const PortIndex port = packet->hop.port;
  links_[port].queue().Push(packet);
  TransmitIfFull(port);
}

void Forwarder::Route(Packet* packet) {
  packet->usable_ports = GetCandidates(*packet);
  Enqueue(packet, RoutedRecord(packet->output()));
}

std::optional<PortIndex> Forwarder::Enqueue(Packet* packet, RoutedRecord record) {
  if (packet->usable_ports.empty()) {
    Park(packet);
    return std::nullopt;
  }
  // Acknowledgments vary their path, so that one undetected failure cannot stop them all.
  packet->hop = record.is_data() ? selector_.SelectNextHop(record, packet->usable_ports)
                                 : HopChoice{DrawHop(context_.random, packet->usable_ports)};
  const PortIndex port = packet->hop.port;
  links_[port].queue().Push(packet);
  return port;
}

// Waiting for the end of a large batch would save no datagram, and the packets would have left the
// cache by then.
void Forwarder::TransmitIfFull(PortIndex port) {
  Link& link = links_[port];
  if (link.queue().byte_count() + context_.limits.max_record_size > kMaxSendSize &&
      link.GetBacklog() <= 0 && !are_routes_outdated_) {
    link.Transmit(false, {}, writer_);
  }
}

void Forwarder::Park(Packet* packet) {
  if (parked_.size() >= context_.limits.transit_buffer) DiscardOldestParked();
  packet->queue_time = context_.now;
  parked_.PushBack(packet);
}

void Forwarder::DiscardOldestParked() {
  Packet* packet = parked_.PopFront();
  const bool is_data = RoutedRecord(packet->output()).is_data();
  context_.Discard(packet, is_data ? DiscardReason::kNoNextHop : DiscardReason::kAckNoNextHop);
}

void Forwarder::HandleRouteChanges(const RouteChanges& changes) {
  PacketQueue moved;
  if (changes.has_added_hop) {
    moved = parked_.ExtractIf([&](Packet& packet) { return !GetCandidates(packet).empty(); });
  }
  if (changes.has_removed_hop) {
    for (Link& link : links_) {
      link.queue().ExtractIf(
          [&](Packet& packet) { return !GetCandidates(packet).contains(packet.hop.port); }, moved);
    }
  }
  moved.Drain([&](Packet* packet) { Route(packet); });
}

void Forwarder::EndPeriod() {
  selector_.EndPeriod();
  while (!parked_.empty() &&
         context_.now - parked_.front()->queue_time > context_.config.settings.hold_timeout) {
    DiscardOldestParked();
  }
}

}  // namespace suvi
