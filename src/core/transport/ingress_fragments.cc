// How an IngressChannel goes on beside packets that the FragmentGate of its egress ToR holds.
//
// The gate holds one source's packets until a fragment of another class has come. That class's
// channel can have held packets of a second source, which waits for the first channel in turn.
//
// Invariant: a port's fragment reaches the egress ToR, whatever other ports' packets are held
// there. Held packets keep `base` where it is, and use the grant and the sequence window. So:
//
// - A port that has a queued fragment and no sent packet may send one packet beyond both.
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
  if (!has_news && unreceived_.empty() && !CanSendNewPacket()) ChooseExemptPort();
}

// Ingress::Restore leaves a gap, since it does not know the channel's next sequence. But each used
// sequence is in custody, was given up before those, or is resolved. So a complete report that
// answers this process shows the rest.
void IngressChannel::CloseSequenceGap(uint64_t reported_end) {
  const uint64_t sent_end = sent_.back()->sequence + 1;
  if (identity_.next_sequence - sent_end < kSequenceWindow) return;
  identity_.next_sequence = std::max(sent_end, reported_end);
}

void IngressChannel::ChooseExemptPort() {
  if (queue_.empty() || identity_.next_sequence - GetBase() >= kSequenceWindow) return;
  std::bitset<kMaxHostsPerRack> has_sent_packet;
  sent_.ForEach([&](const Packet& packet) { has_sent_packet[packet.source_port] = true; });
  const size_t port_count = context_.config.host_ports.size();
  for (size_t offset = 1; offset <= port_count; ++offset) {
    const auto port = static_cast<HostPortIndex>((exempt_port_ + offset) % port_count);
    if (has_sent_packet[port] || !queue_.HasFragmentFrom(GetSender(port))) continue;
    exempt_port_ = port;
    has_exempt_packet_ = true;
    return;
  }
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
