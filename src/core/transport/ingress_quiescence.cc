// How the packets for the hosts of a ToR survive its move to another machine.
//
// A packet that was sent to one incarnation can never go to another, so none may remain when the
// old one is fenced. A *quiesced* rack's packets are recalled, as in ingress_recall.cc, and its
// hosts get no more until a later report shows one as connected, at either instance. That needs no
// timeout, and an abandoned move costs the next packet one request. The set of quiesced racks
// outlives the process, since the old ToR is fenced on the strength of this one's answer.
#include "core/transport/ingress.h"

namespace suvi {
namespace {

bool IsStoredAsQuiesced(const SwitchCounters& counters, RackId rack) {
  return (counters.quiesced_racks[rack / 64].Get() >> rack % 64 & 1) != 0;
}

void StoreQuiescence(SwitchCounters& counters, RackId rack, bool is_quiesced) {
  Counter& bits = counters.quiesced_racks[rack / 64];
  const uint64_t bit = uint64_t{1} << rack % 64;
  bits.Set(is_quiesced ? bits.Get() | bit : bits.Get() & ~bit);
}

}  // namespace

bool Ingress::QuiesceRack(RackId rack) {
  SuspendRack(rack);
  // The packets of a prefix's recall must be pinned.
  const bool may_recall = !has_open_recall();
  bool has_sent_packets = false;
  ForEachChannelTo(rack, [&](IngressChannel& channel) {
    if (channel.sent_count() == 0) return;
    has_sent_packets = true;
    if (may_recall) OpenRecall(channel.key());
  });
  if (!has_sent_packets || !may_recall) return !has_sent_packets;
  // Without a pinned packet, no flow has older packets for another host, so the returned ones can
  // still follow their prefix.
  pins_returned_packets_ = HasPinnedPackets();
  SkipRecalledSequences();
  for (const ChannelKey key : recalling_channels_) RequestAnswer(key);
  return false;
}

// A crash or `suvi apply` can start this process between QuiesceRack and the move.
void Ingress::QuiesceMovingRacks() {
  for (size_t rack = 0; rack < paths_.size(); ++rack) {
    if (IsStoredAsQuiesced(context_.counters, rack)) SuspendRack(rack);
  }
  const uint32_t generation = context_.counters.topology_revision.Get().generation;
  for (const auto& [label, placement] : context_.config.moves) {
    if (label < paths_.size() && label != context_.config.id && placement.generation > generation)
      SuspendRack(label);
  }
}

void Ingress::SuspendRack(RackId rack) {
  StoreQuiescence(context_.counters, rack, true);
  quiesced_racks_[rack] = context_.now;
  for (size_t port = 0; port < context_.config.addresses.GetHostCount(rack); ++port)
    SetAwaitsRecall({rack, static_cast<HostPortIndex>(port)}, true);
}

void Ingress::PollQuiescedRacks() {
  for (const auto& [rack, time] : quiesced_racks_) {
    ForEachChannelTo(rack, [&](IngressChannel& channel) {
      if (channel.queued_count() > 0) RequestAnswer(channel.key());
    });
  }
}

void Ingress::ResumeRack(RackId rack, const Ack& ack) {
  const auto entry = quiesced_racks_.find(rack);
  if (entry == quiesced_racks_.end() || ack.kind != AckKind::kReport || !ack.is_host_connected ||
      ack.arrival_count == 0 ||
      context_.DecodeChannelTimestamp(ack.echoed_timestamp) < entry->second) {
    return;
  }
  quiesced_racks_.erase(entry);
  StoreQuiescence(context_.counters, rack, false);
  for (size_t port = 0; port < context_.config.addresses.GetHostCount(rack); ++port) {
    const HostLocation host{rack, static_cast<HostPortIndex>(port)};
    SetAwaitsRecall(host, waiting_hosts_.contains(host));
  }
  ForEachChannelTo(rack, [&](IngressChannel& channel) { Schedule(channel); });
}

bool Ingress::HasPinnedPackets() const {
  bool has_pin = false;
  ForEachPacket([&](const Packet& packet) {
    has_pin |=
        LoadRecord<PacketRecord>(context_.custody->slots().GetRecord(packet.slot)).is_pinned != 0;
  });
  return has_pin;
}

}  // namespace suvi
