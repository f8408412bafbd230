// How an IngressChannel goes on beside packets that the FragmentGate of its egress ToR holds.
//
// The gate holds one source's packets until a fragment of another class has come. That class's
// channel can have held packets of a second source, which waits for the first channel in turn.
//
// Invariant: a source's fragment reaches the egress ToR, whatever other sources' packets are held
// there. The gate's source is the owner of the address, and one port can use those of several. Held
// packets keep `base` where it is, and use the grant and the sequence window. So:
//
// - Each port and owner with a queued fragment and no sent packet may send one packet beyond both.
// - A paused port goes on while an owner's fragment may wait in it behind another's held packets.
// - A restored channel does not wait for its old packets to be resolved.
// - The grant for retransmissions counts from the oldest packet that has not arrived.
//
// The egress ToR keeps room for such packets, and its reports cover the whole window in turns.
#include <set>

#include "core/transport/ingress_channel.h"

namespace suvi {
namespace {

// A tenth of the gate's usual timeout or less.
constexpr int kRequestPeriods = 10;
// MakeRoomForUnreadFragments admits this many full packets of a port for each report.
constexpr size_t kUnreadPacketCount = 16;

}  // namespace

// `has_news` says whether the report has acknowledged any packet.
void IngressChannel::HandleReportWithSentFragments(const Ack& ack, TimePoint echoed_send_time,
                                                   bool has_news) {
  // Other sources' packets can keep the probe timer from expiring, and the gate needs the bits.
  const TimePoint wait_start = std::max(sent_.front()->state_time, last_request_time_);
  if (context_.now - wait_start > kRequestPeriods * context_.limits.probe_period) RequestAck();
  if (!ack.is_host_ready() || identity_.is_recalling) return;
  if (echoed_send_time >= context_.start_time && ack.run_count < Ack::kMaxRunCount) {
    uint64_t end = ack.cumulative;
    for (const AckRun& run : std::span(ack.runs).first(ack.run_count)) end += run.length;
    CloseSequenceGap(end);
  }
  // Without a class order there is no other channel, so no held packet waits for this one.
  if (has_news || !unreceived_.empty() || class_order_ == nullptr) return;
  const auto fragment_classes = class_order_->GetFragmentClasses(context_.config.addresses);
  MakeRoomForUnreadFragments(fragment_classes);
  if (!CanSendNewPacket()) ChooseExemptSource(fragment_classes);
}

// Ingress::Restore leaves a gap, since it does not know the channel's next sequence. But each used
// sequence is in custody, was given up before those, or is resolved. So a complete report that
// answers this process shows the rest.
void IngressChannel::CloseSequenceGap(uint64_t reported_end) {
  const uint64_t sent_end = sent_.back()->sequence + 1;
  if (identity_.next_sequence - sent_end < kSequenceWindow) return;
  identity_.next_sequence = std::max(sent_end, reported_end);
}

// An owner whose fragments are all in other classes may wait for one of this class, which the
// packets of the port's other owners keep out of the ingress buffer.
void IngressChannel::MakeRoomForUnreadFragments(
    const std::map<PortAndOwner, ClassSet>& fragment_classes) {
  const ClassSet own_class = GetClassBit(traffic_class_);
  std::bitset<kMaxHostsPerRack> has_present_owner;
  std::bitset<kMaxHostsPerRack> has_absent_owner;
  for (const auto& [source, classes] : fragment_classes)
    ((classes & own_class) != 0 ? has_present_owner : has_absent_owner)[source.first] = true;
  const HostIndex destination = context_.config.addresses.GetHostIndex(destination_);
  accounts_.ForEach([&](HostPortIndex port, Account& account) {
    if (!has_present_owner[port] || !has_absent_owner[port] ||
        ledger_.HasCapacity(port, traffic_class_, account) ||
        (router_.GetUnreadFragmentClasses(port, destination) & own_class) == 0) {
      return;
    }
    ledger_.Hold(port, traffic_class_, account, /*is_stalled=*/false,
                 account.held_size + kUnreadPacketCount * context_.limits.host_mtu);
  });
}

void IngressChannel::ChooseExemptSource(const std::map<PortAndOwner, ClassSet>& fragment_classes) {
  if (queue_.empty() || identity_.next_sequence - GetBase() >= kSequenceWindow) return;
  std::set<PortAndOwner> sources;
  for (const auto& [source, classes] : fragment_classes) {
    if ((classes & GetClassBit(traffic_class_)) != 0) sources.insert(source);
  }
  sent_.ForEach([&](const Packet& packet) {
    sources.erase({packet.source_port, FindOwner(packet)});
  });
  if (sources.empty()) return;
  const auto next = sources.upper_bound({exempt_port_, exempt_owner_});
  std::tie(exempt_port_, exempt_owner_) = next != sources.end() ? *next : *sources.begin();
  has_exempt_packet_ = true;
}

// It passes only packets of other source addresses, and so of other flows, also if prefixes move.
Packet* IngressChannel::PopExemptPacket() {
  return queue_.PopPacketFrom(GetSender(exempt_port_), [&](const Packet& packet) {
    return FindOwner(packet) == exempt_owner_;
  });
}

// The rest of a datagram can also wait in its host's port, behind other classes or a pause.
std::map<uint32_t, uint32_t> IngressChannel::GetFragmentBits() const {
  const AddressPlan& addresses = context_.config.addresses;
  std::set<std::pair<HostPortIndex, Ipv4Address>> sources;
  sent_.ForEach([&](const Packet& packet) {
    if (packet.is_ipv4_fragment())
      sources.emplace(packet.source_port, GetSourceAddress(packet.ip_packet()).ipv4());
  });
  std::map<uint32_t, uint32_t> groups;
  if (class_order_ != nullptr) groups = class_order_->GetFragmentBits(addresses);
  for (const auto& [port, address] : sources) {
    const HostIndex source = FindSender(addresses, IpAddress(address));
    const ClassSet classes =
        GetClassBit(traffic_class_) |
        router_.GetUnreadFragmentClasses(port, addresses.GetHostIndex(destination_));
    groups[GetFragmentGroup(source)] |= classes * GetFragmentBit(source, 0);
  }
  return groups;
}

void IngressChannel::SendRequestsWithFragmentBits(DataHeader header) {
  if (!has_sent_fragment()) return SendRequest(header);
  const std::map<uint32_t, uint32_t> groups = GetFragmentBits();
  if (groups.empty()) return SendRequest(header);
  for (const auto& [group, bits] : groups) {
    header.sequence = header.base + group;
    header.flow_hash = bits;
    SendRequest(header);
  }
}

}  // namespace suvi
