#include "core/switch/forwarder.h"

namespace suvi {

Forwarder::Forwarder(SwitchContext& context, const RouteTable& routes, std::vector<Link>& links)
    : context_(context),
      routes_(routes),
      links_(links),
      selector_(context, routes, links),
      port_numbers_(context.config.switch_count) {
  for (size_t port = 0; port < links.size(); ++port) {
    port_numbers_[context.config.ports[port].neighbor] = port + 1;
  }
}

bool Forwarder::HasRoom(RackId rack) const {
  for (const PortIndex port : routes_.GetRoute(rack).next_hops) {
    const LinkQueue& queue = links_[port].queue();
    if (queue.packet_count() >= context_.limits.transit_buffer) continue;
    if (links_[port].GetBacklog() < 0 || queue.byte_count() == 0) return true;
  }
  return false;
}

PortSet Forwarder::GetCandidates(RoutedRecord record, size_t hop_count) const {
  const auto& route = routes_.GetRoute(record.destination_rack());
  if (hop_count + route.summary.distance > kMaxHopCount) return {};
  PortSet candidates = route.next_hops;
  for (size_t index = 0; index < hop_count; ++index) {
    const SwitchId visited = record.GetVisited(index);
    if (visited < port_numbers_.size() && port_numbers_[visited] != 0) {
      candidates.Erase(port_numbers_[visited] - 1);
    }
  }
  return candidates;
}

PortSet Forwarder::GetCandidates(const Packet& packet) const {
  const RoutedRecord record(packet.output());
  return GetCandidates(record, record.visited_count() - 1);
}

// Reads the original rather than the copy, whose stores may still wait for their cache lines.
void Forwarder::Forward(RoutedRecord record, TimePoint ready_time) {
  Packet* packet = context_.pool.CopyRecord(record.bytes());
  packet->ready_time = ready_time;
  packet->output_size = AppendVisited(packet->buffer, packet->output_size, context_.config.id);
  if (record.is_data()) {
    packet->buffer[kQueueDelayOffset] =
        std::max(record.queue_delay(), context_.overload.input_delay());
  }
  packet->usable_ports = GetCandidates(record, record.visited_count());
  Enqueue(packet, record);
}

void Forwarder::OriginateData(Packet* packet, PathTiming timing, bool is_retransmission) {
  packet->usable_ports = GetCandidates(*packet);
  if (packet->usable_ports.empty()) return context_.Discard(packet, DiscardReason::kNoNextHop);
  packet->hop =
      selector_.SelectFirstHop(packet->output(), packet->usable_ports, timing, is_retransmission);
  links_[packet->hop.port].queue().Push(packet);
}

void Forwarder::Route(Packet* packet) {
  packet->usable_ports = GetCandidates(*packet);
  Enqueue(packet, RoutedRecord(packet->output()));
}

void Forwarder::Enqueue(Packet* packet, RoutedRecord record) {
  if (packet->usable_ports.empty()) {
    if (record.is_data()) context_.counters.discarded[DiscardReason::kNoNextHop].Add();
    return context_.pool.Release(packet);
  }
  // Acknowledgments vary their path, so that one undetected failure cannot stop them all.
  packet->hop = record.is_data() ? selector_.SelectNextHop(record, packet->usable_ports)
                                 : HopChoice{DrawHop(context_.random, packet->usable_ports)};
  links_[packet->hop.port].queue().Push(packet);
}

void Forwarder::RerouteQueuedRecords() {
  PacketQueue misrouted;
  for (Link& link : links_) {
    link.queue().ExtractIf(
        [&](Packet& packet) { return !GetCandidates(packet).contains(packet.hop.port); },
        misrouted);
  }
  misrouted.Drain([&](Packet* packet) { Route(packet); });
}

void Forwarder::DiscardQueuedRecords() {
  PacketQueue queued;
  for (Link& link : links_) link.queue().ExtractIf([](const Packet&) { return true; }, queued);
  queued.Drain([&](Packet* packet) { context_.Discard(packet, DiscardReason::kStall); });
}

}  // namespace suvi
