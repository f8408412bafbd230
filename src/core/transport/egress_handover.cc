// The methods of Egress that export and import handover_state.h.
//
// Released packets must be passed on, unlike held ones: a later packet may name a predecessor that
// is resolved, and would then overtake the resent copy of an earlier one.
#include "core/transport/egress.h"

namespace suvi {

EgressPacketState Egress::ExportPacket(const Packet& packet) {
  return {Bytes(packet.ip_packet(), packet.ip_size),
          packet.flow_hash,
          packet.is_fragment,
          packet.source_rack,
          packet.owner,
          packet.sequence};
}

EgressPortState Egress::ExportPort(HostPortIndex port) {
  EgressPortState state{.progress_count = ports_[port].progress_count};
  for (size_t rack = 0; rack < channels_.size() / ports_.size(); ++rack) {
    const Channel& channel = GetChannel(rack, port);
    if (channel.owner == 0) continue;
    EgressChannelState& entry = state.channels.emplace_back(
        EgressChannelState{static_cast<RackId>(rack), channel.owner, channel.cumulative});
    if (channel.active == nullptr) continue;
    entry.cumulative = channel.active->window.cumulative();
    entry.resolved_sequences = channel.active->window.ListResolvedSequences();
    state.held_count += channel.active->window.held_count();
  }
  ports_[port].queue.ForEachInOrder(
      [&](const Packet& packet) { state.queue.push_back(ExportPacket(packet)); });
  return state;
}

void Egress::ImportPort(HostPortIndex port, const EgressPortState& state) {
  ports_[port].progress_count = state.progress_count;
  for (const EgressChannelState& entry : state.channels) {
    GetChannel(entry.source_rack, port) = {.cumulative = entry.cumulative, .owner = entry.owner};
    for (const uint64_t sequence : entry.resolved_sequences) {
      Resequencer& window = Activate(entry.source_rack, port).window;
      window.MarkReleased(sequence);
      window.MarkResolved(sequence);
    }
  }
  context_.counters.discarded[DiscardReason::kAbandoned].Add(state.held_count);
  for (const EgressPacketState& packet : state.queue) {
    ports_[port].queue.Push(ImportPacket(port, packet));
  }
}

Packet* Egress::ImportPacket(HostPortIndex port, const EgressPacketState& state) {
  Packet* packet = context_.pool.CopyIpPacket(state.ip_packet);
  if (state.owner == 0) return packet;
  packet->flow_hash = state.flow_hash;
  packet->is_fragment = state.is_fragment;
  packet->sender = FindSender(context_.config.addresses, state.ip_packet);
  packet->source_rack = state.source_rack;
  packet->owner = state.owner;
  packet->sequence = state.sequence;
  ActiveChannel& active = Activate(state.source_rack, port);
  if (state.owner == active.channel->owner && state.sequence >= active.window.cumulative()) {
    active.window.MarkReleased(state.sequence);
  }
  ++active.channel->queued_count;
  ++ports_[port].packet_count;
  return packet;
}

}  // namespace suvi
