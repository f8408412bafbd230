#include "core/switch/edge.h"

namespace suvi {
namespace {

// A data record's header, and the addresses of its IP packet.
constexpr size_t kArrivalHeadersSize = kCacheLineSize;
// About 200 acknowledgments.
constexpr size_t kAckBytesSize = 8 << 10;

}  // namespace

Edge::Edge(SwitchContext& context, Forwarder& forwarder, HostLinks& host_links)
    : context_(context),
      forwarder_(forwarder),
      host_links_(host_links),
      ingress_(context, *this),
      egress_(context, *this),
      ack_bytes_(kAckBytesSize) {
  for (size_t port = 0; port < context.config.host_ports.size(); ++port) {
    host_ports_.emplace_back(context, port, host_links, ingress_, egress_, echo_);
  }
}

void Edge::AddArrival(RoutedRecord record, TimePoint ready_time, Packet* storage) {
  const Bytes bytes = record.bytes();
  const bool is_ack = record.type() == RecordType::kAck;
  const ChannelKey key{
      {record.source_rack(), is_ack ? PeekAckHostPort(record) : PeekDataHostPort(record)},
      record.traffic_class()};
  if (undelivered_footprint_ > kMaxBatchFootprint) DeliverFrames();
  if (storage == nullptr && is_ack && bytes.size() <= kMaxAckSize) {
    if (ack_byte_count_ + bytes.size() > ack_bytes_.size()) HandleArrivals();
    uint8_t* copy = &ack_bytes_[std::exchange(ack_byte_count_, ack_byte_count_ + bytes.size())];
    std::memcpy(copy, bytes.data(), bytes.size());
    record = record.MoveTo(copy);
  } else {
    undelivered_footprint_ += GetCacheFootprint(bytes.size());
    if (storage == nullptr) {
      storage = context_.pool.RetainOrCopyRecord(bytes);
      storage->ready_time = ready_time;
      if (context_.HasInputWaitedInStall() && !is_ack) storage->output()[0] |= kStallFlag;
      record = record.MoveTo(storage->buffer);
    }
  }
  const size_t port_count =
      is_ack ? context_.config.addresses.GetHostCount(key.host.rack) : egress_.port_count();
  // Copying a temporary would wait for its narrow stores, and so for the packet's cache misses.
  Arrival& arrival = arrivals_.emplace_back(record, ready_time, storage, key);
  if (key.host.port < port_count)
    arrival.kind = is_ack ? Arrival::Kind::kIngress : Arrival::Kind::kEgress;
}

void Edge::HandleArrivals() {
  using enum Arrival::Kind;
  const auto get_egress_key = [](ChannelKey key) {
    return EgressChannelKey{key.host.rack, key.host.port, key.traffic_class};
  };
  RunPipeline(
      arrivals_,
      [&](const Arrival& arrival) {
        if (arrival.kind == kIngress) ingress_.PrefetchDestination(arrival.key);
        if (arrival.kind == kEgress) egress_.PrefetchChannel(get_egress_key(arrival.key));
      },
      [&](const Arrival& arrival) {
        if (arrival.kind == kIngress) ingress_.PrefetchChannel(arrival.key);
        if (arrival.kind != kEgress) return;
        egress_.PrefetchWindow(get_egress_key(arrival.key));
        PrefetchObject(*arrival.storage);
        PrefetchBytes(arrival.record.bytes().data(), kArrivalHeadersSize);
        PrefetchLine(&arrival.record.bytes().back());
      },
      [&](const Arrival& arrival) {
        if (arrival.kind == kIngress) ingress_.PrefetchSentPackets(arrival.key);
      },
      [&](const Arrival& arrival) {
        if (!HandleRecordAt(arrival.record, arrival.ready_time, arrival.storage))
          context_.counters.ignored_datagrams[IgnoreReason::kMalformed].Add();
        if (arrival.storage != nullptr) context_.pool.Release(arrival.storage);
      });
  arrivals_.clear();
  ack_byte_count_ = 0;
  ingress_.DestroyIdleChannels();
}

bool Edge::HandleRecordAt(RoutedRecord record, TimePoint ready_time, Packet* storage) {
  context_.pool.SetReadyTime(ready_time);
  const bool is_valid = HandleRecord(record, storage);
  context_.pool.SetReadyTime(context_.now);
  return is_valid;
}

bool Edge::HandleRecord(RoutedRecord record, Packet* storage) {
  if (GetRecordType(record.bytes()) != RecordType::kAck) {
    return egress_.HandleRecord(record, storage);
  }
  if (RackEcho::IsEcho(record)) return echo_.HandleRecord(record, host_ports_);
  Ack ack;
  if (!ParseAckRecord(record, ack)) return false;
  ingress_.HandleAck(record.source_rack(), ack);
  return true;
}

void Edge::PrefetchBatchState() const {
  const SwitchCounters& counters = context_.counters;
  LoadElements(host_ports_);
  context_.custody->PrefetchCommitState();
  LoadBytes(&counters, offsetof(SwitchCounters, hashed_packets));
  LoadElements(std::span(counters.host_ports).first(host_ports_.size()));
  PrefetchElements(context_.config.addresses.first_hosts);
  for (size_t port = 0; port < host_ports_.size(); ++port)
    LoadBytes(&counters.host_classes[port][kDefaultClass], sizeof(HostClassCounters));
  ingress_.LoadBatchState();
  egress_.LoadBatchState();
}

bool Edge::PrepareRecord(Packet* packet) {
  packet->output_size =
      AppendVisited(packet->output().data(), packet->output_size, context_.config.id);
  const RoutedRecord record(packet->output());
  if (record.destination_rack() != context_.config.id) return true;
  if (!host_links_.DeferRecord(record, packet->ready_time, context_.pool)) {
    HandleRecordAt(record, packet->ready_time);
  }
  context_.pool.Release(packet);
  return false;
}

void Edge::SendData(Packet* packet, PathTiming timing, bool is_retransmission) {
  // The wait for this batch overlaps with serialization. A wait for a window, a timer or a route
  // may have ended only now, so it does not.
  const bool has_waited_only_for_batch =
      !is_retransmission && (packet->queue_time == context_.now ||
                             were_uplinks_full_[RoutedRecord(packet->output()).scheduling_class()]);
  packet->ready_time = std::max(
      packet->ready_time, has_waited_only_for_batch ? context_.previous_batch_time : context_.now);
  if (is_retransmission) packet->output()[0] |= kRetransmissionFlag;
  if (PrepareRecord(packet)) forwarder_.OriginateData(packet, timing, is_retransmission);
}

void Edge::SendControl(Packet* packet) {
  if (PrepareRecord(packet)) forwarder_.OriginateControl(packet);
}

TimePoint Edge::DeliverFrames() {
  undelivered_footprint_ = 0;
  HandleArrivals();
  // The frames that the driver reads next reuse these slots.
  ingress_.CommitConfirmations();
  egress_.ReleasePackets();
  TimePoint deadline = kNever;
  for (HostPort& port : host_ports_) deadline = std::min(deadline, port.Transmit());
  return deadline;
}

TimePoint Edge::Poll() {
  echo_.SendRequests();
  const uint32_t change_count = forwarder_.routes().change_count();
  if (std::exchange(route_change_count_, change_count) != change_count) {
    for (const RackId rack : forwarder_.routes().changed_racks()) ingress_.UpdatePath(rack);
    were_uplinks_full_ = {};
  }
  ingress_.Poll();
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    context_.ready_channel_counts[index] = ingress_.ready_count(index);
    were_uplinks_full_[index] = ingress_.ready_count(index) > 0;
  }
  TimePoint deadline = DeliverFrames();
  const size_t ready_count = ingress_.ready_count();
  deadline = std::min(deadline, egress_.SendAcks());
  ingress_.CommitConfirmations();
  // An acknowledgment within the rack has opened a window.
  if (ingress_.ready_count() > ready_count || ingress_.has_sibling_work()) return context_.now;
  return std::min(deadline, ingress_.deadline());
}

bool Edge::IsIdle() const {
  for (size_t port = 0; port < host_ports_.size(); ++port) {
    if (host_ports_[port].is_connected() && egress_.GetPacketCount(port) > 0) return false;
  }
  return context_.counters.GetInCustody() == 0 && !egress_.owes_acks();
}

void Edge::Inspect(SwitchView& view) const {
  for (size_t index = 0; index < host_ports_.size(); ++index) {
    const auto port = static_cast<HostPortIndex>(index);
    view.host_ports.push_back({port, host_ports_[port].is_connected(),
                               ingress_.ledger().CountIngressPackets(port),
                               egress_.GetPacketCount(port)});
  }
  ingress_.ForEachChannel([&](const IngressChannel& channel) {
    if (channel.IsIdle()) return;
    view.channels.push_back(
        {context_.config.addresses.GetHostIndex(channel.destination()), channel.traffic_class(),
         channel.queued_count(), channel.sent_count(), channel.window_size(),
         ingress_.GetRoundTrip(channel.destination().rack), channel.is_stalled()});
  });
}

}  // namespace suvi
