#include "core/transport/egress.h"

#include "core/wire/ip_packet.h"

namespace suvi {
namespace {

// An acknowledgment goes out early once it has this many arrivals and deliveries to report.
constexpr uint32_t kChangesPerAck = 8;
// Timestamps wrap, so one that seems to lag by more is newer.
constexpr Duration kMaxLag = std::chrono::seconds(60);
// Space in the delivery log is reserved for this many packets at a time.
constexpr size_t kLogReserveCount = 64;
// The bytes in use while a channel or a port has few packets.
constexpr size_t kActiveChannelFootprint = 4 * kCacheLineSize;

Ack MakeAnswer(const DataHeader& header) {
  Ack ack;
  ack.host_port = header.host_port;
  ack.traffic_class = header.traffic_class;
  ack.ingress_incarnation = header.ingress_incarnation;
  ack.egress_incarnation = header.egress_incarnation;
  return ack;
}

}  // namespace

Egress::Egress(SwitchContext& context, RecordRouter& router)
    : context_(context),
      router_(router),
      log_(*context.custody, context.counters),
      memory_({.max_blocks_per_chunk = 16, .largest_required_pool_block = 1 << 16}),
      channels_(size_t{context.custody->header().identity.rack_count} *
                context.custody->header().identity.host_port_count),
      active_(channels_.size() * kTrafficClassCount) {
  while (ports_.size() < context.custody->header().identity.host_port_count) {
    ports_.emplace_back(Buffer(context.limits.host_mtu, &sender_pool_));
  }
}

void Egress::PrefetchChannel(EgressChannelKey key) {
  PrefetchObject(GetChannel(key));
  log_.PrefetchChannel(key);
}

void Egress::PrefetchWindow(EgressChannelKey key) {
  if (const ActiveChannel* active = GetChannel(key).active)
    PrefetchBytes(active, kActiveChannelFootprint);
  log_.PrefetchRecord(key);
}

void Egress::LoadBatchState() const {
  channels_.LoadChunkPointers();
  log_.LoadBatchState();
  for (const Port& port : ports_) {
    LoadBytes(&port, kCacheLineSize);
    LoadBytes(&port.buffers[kDefaultClass], sizeof(Buffer));
  }
}

inline bool Egress::IsAcceptablePayload(Bytes payload, size_t packet_count) const {
  const size_t ip_size = GetLargestPacketSize(payload.data(), payload.size(), packet_count);
  return ip_size == 0 ||
         (ip_size >= GetFixedHeaderSize(payload.data()) && ip_size <= context_.limits.host_mtu);
}

bool Egress::HandleRecord(RoutedRecord record, Packet* storage) {
  const std::optional<DataRecord> data = ParseDataRecord(record);
  if (!data) return false;
  const DataHeader& header = data->header;
  if (header.host_port >= port_count_) {
    ReportUnknownPort(record.source_rack(), header);
    return true;
  }
  if (!header.part && !IsAcceptablePayload(data->ip_packet, header.packet_count)) return false;
  const EgressChannelKey key{record.source_rack(), header.host_port, header.traffic_class};
  const Channel& channel = GetChannel(key);
  const bool is_owner = key.traffic_class == kDefaultClass &&
                        channel.owner == header.ingress_incarnation &&
                        header.egress_incarnation == context_.incarnation;
  if (!is_owner && !CheckIncarnations(key, header)) return true;

  ActiveChannel& active = channel.active != nullptr ? *channel.active : Activate(key);
  if (active.arrival_count == 0 ||
      GetTimeBetween(active.newest_timestamp, header.timestamp) < kChannelTimestampRange / 2) {
    active.newest_timestamp = header.timestamp;
  }
  active.arrival_count += header.packet_count;
  active.queue_delay_sum += header.queue_delay * header.packet_count;
  active.has_overload_mark |= header.has_overload_mark || context_.overload.is_overloaded();
  MeasureLag(active, header);
  active.arrival_time = context_.now;
  active.has_new_arrivals = true;
  if (header.is_backlog != (active.channel->is_backlog != 0))
    UpdateBacklog(active, header.is_backlog);
  RecordChange(active, header.packet_count);
  if (header.base > active.window.cumulative()) {
    if (active.channel->is_sealed) UnsealChannel(active, header.base);
    active.release_time = std::max(active.release_time, context_.pool.ready_time());
    // After a report of it, the flows of the abandoned packets may go on in another class.
    log_.Resolve(key, header.base - 1, header.base - 1);
    DiscardHeld(key, active.window.AdvanceBase(header.base));
  }
  if (header.is_ack_request) {
    if (header.is_recall) SealChannel(active, header);
    ScheduleAck(active, context_.now);
    return true;
  }
  return HandleCopy(active, *data, storage);
}

// A channel belongs to one ingress incarnation. Incarnations have no order, so a new one proves
// that it is newer by naming the owner, which it can only have learned from a refusal.
bool Egress::CheckIncarnations(EgressChannelKey key, const DataHeader& header) {
  const EgressChannelKey default_key{key.source_rack, key.port};
  const Incarnation owner = GetChannel(default_key).owner;
  const Incarnation sender = header.ingress_incarnation;
  if (header.egress_incarnation != context_.incarnation ||
      (owner != sender && owner != 0 && owner != header.replaced_owner)) {
    SendRefusal(key.source_rack, header, owner);
    return false;
  }
  if (owner != sender) {
    const uint64_t base = key.traffic_class == kDefaultClass ? header.base : 1;
    if (!ChangeOwner(default_key, sender, base)) return false;
    if (owner != 0) RetireOwner(key);
  }
  return GetChannel(key).owner == sender || ChangeOwner(key, sender, header.base);
}

void Egress::RetireOwner(EgressChannelKey key) {
  context_.counters.channel_takeovers.Add();
  bool has_queued_packets = false;
  channels_.ForEachClass(key.source_rack * ports_.size() + key.port, [&](Channel& channel) {
    has_queued_packets |= channel.queued_count > 0;
    if (ActiveChannel* active = channel.active) {
      DiscardHeld(active->key, active->window.TakeHeldPackets());
    }
  });
  if (!has_queued_packets) return;
  Takeover takeover{key.source_rack};
  ForEachQueuedPacket(key.port, [&](const Packet& packet) {
    if (packet.source_rack == key.source_rack && IsOfReplacedOwner(key.port, packet))
      ++takeover.packet_count;
  });
  std::vector<Takeover>& takeovers = ports_[key.port].takeovers;
  std::erase_if(takeovers,
                [&](Takeover earlier) { return earlier.source_rack == key.source_rack; });
  if (takeover.packet_count > 0) takeovers.push_back(takeover);
  for (TrafficClass queue_class = 0; queue_class < kTrafficClassCount; ++queue_class)
    RequeuePackets(key.port, queue_class);
}

void Egress::AdvanceTakeover(HostPortIndex port, RackId source_rack) {
  std::vector<Takeover>& takeovers = ports_[port].takeovers;
  const auto takeover = std::ranges::find(takeovers, source_rack, &Takeover::source_rack);
  if (takeover == takeovers.end() || --takeover->packet_count > 0) return;
  const TrafficClass queue_class = takeover->queue_class;
  takeovers.erase(takeover);
  RequeuePackets(port, queue_class);
}

void Egress::PromoteTakeovers(HostPortIndex port) {
  if ((ports_[port].waiting_classes & GetClassBit(kTrainingClass)) == 0) return;
  for (Takeover& takeover : ports_[port].takeovers) {
    if (std::exchange(takeover.queue_class, kTrainingClass) != kTrainingClass)
      RequeuePackets(port, kDefaultClass);
  }
}

// Returns false, and changes nothing, if the log has no space for the window of `owner`.
bool Egress::ChangeOwner(EgressChannelKey key, Incarnation owner, uint64_t base) {
  Channel& channel = GetChannel(key);
  if (!log_.ReserveWindow(key, owner, CountPackets() + spare_log_count_)) return false;
  if (channel.active != nullptr && !channel.is_sealed) {
    for (const auto& [sequence, is_resolved] : channel.active->window.ListReleased()) {
      if (!is_resolved) replaced_packets_.emplace(&channel, channel.owner, sequence);
    }
  }
  channel.owner = owner;
  channel.is_sealed = 0;
  channel.cumulative = log_.SetOwner(key, owner, base);
  channel.has_timestamp = 0;
  if (ActiveChannel* active = channel.active) {
    DiscardHeld(key, active->window.AdvanceBase(UINT64_MAX));
    active->window.Restart(channel.cumulative);
    active->arrival_count = active->queue_delay_sum = 0;
  }
  RestoreWindow(key);
  return true;
}

void Egress::SendRefusal(RackId source_rack, const DataHeader& header, Incarnation owner) {
  if (!header.is_ack_request) context_.counters.discarded[DiscardReason::kWrongIncarnation].Add();
  const bool is_for_this_tor = header.egress_incarnation == context_.incarnation;
  Ack refusal = MakeAnswer(header);
  refusal.kind = is_for_this_tor ? AckKind::kWrongOwner : AckKind::kWrongEgress;
  refusal.correct_incarnation = is_for_this_tor ? owner : context_.incarnation;
  SendAck(source_rack, refusal);
}

// The sender has a newer configuration. Without a report, it would keep the packets for good.
void Egress::ReportUnknownPort(RackId source_rack, const DataHeader& header) {
  if (header.egress_incarnation != context_.incarnation) return SendRefusal(source_rack, header, 0);
  if (!header.is_ack_request) context_.counters.discarded[DiscardReason::kHostDisconnected].Add();
  Ack report = MakeAnswer(header);
  report.host_mtu = context_.limits.host_mtu;
  report.cumulative = header.base;
  report.arrival_count = 1;
  report.echoed_timestamp = header.timestamp;
  SendAck(source_rack, report);
}

Egress::ActiveChannel& Egress::Activate(EgressChannelKey key) {
  Channel& channel = GetChannel(key);
  if (channel.active == nullptr) {
    channel.active = active_.Create(channel, key, &memory_);
    active_.PrefetchNextSlot(kActiveChannelFootprint);
    ++GetBuffer(key).active_channel_count;
  }
  return *channel.active;
}

// A stalled switch or a long queue says nothing about later copies, which avoid it. Short queues
// come and go under any load.
void Egress::MeasureLag(ActiveChannel& active, const DataHeader& header) {
  Channel& channel = *active.channel;
  if (!channel.has_timestamp ||
      GetTimeBetween(header.timestamp, channel.newest_timestamp) > kMaxLag) {
    channel.newest_timestamp = header.timestamp;
    channel.has_timestamp = 1;
  }
  if (channel.newest_timestamp == header.timestamp || header.has_waited_in_stall ||
      header.queue_delay == UINT8_MAX) {
    return;
  }
  const SwitchLimits& limits = context_.limits;
  const Duration queue_delay = limits.queue_target * header.queue_delay / kDelayUnitsPerTarget;
  const Duration lag = GetTimeBetween(header.timestamp, channel.newest_timestamp) -
                       std::max(queue_delay - limits.round_trip, Duration());
  active.max_lag = std::max(active.max_lag, lag);
}

size_t Egress::CountPackets() const {
  size_t count = 0;
  for (const Port& port : ports_) count += port.packet_count;
  return count;
}

// For one more packet.
bool Egress::ReserveLogSpace() {
  if (spare_log_count_ == 0) {
    if (!log_.Reserve(CountPackets() + kLogReserveCount)) return false;
    spare_log_count_ = kLogReserveCount;
  }
  --spare_log_count_;
  return true;
}

// Copies that wait for others may fill the buffer, so it admits one packet of each channel that is
// ready.
bool Egress::TryAdmit(const ActiveChannel& active, const DataHeader& header, bool is_ready) {
  const size_t packet_count = GetBuffer(active.key).packet_count;
  if (packet_count < context_.limits.egress_buffer) return true;
  // A partial run is not queued, so only the channel's oldest sequence can be that one.
  const uint64_t oldest = active.window.cumulative();
  if ((header.part && header.sequence != oldest) || active.window.FindPartialRun(oldest) != nullptr)
    return false;
  return is_ready && active.channel->queued_count == 0;
}

void Egress::DiscardPartialRun(ActiveChannel& active, uint64_t sequence) {
  Packet* run = active.window.TakePartialRun(sequence);
  if (run == nullptr) return;
  AddPacketCount(active.key, -run->packet_count);
  context_.counters.discarded[DiscardReason::kDuplicate].Add(std::popcount(run->received_parts));
  context_.pool.Release(run);
}

// From its first part on, a run takes its whole size of the buffer.
Packet* Egress::JoinPart(ActiveChannel& active, const DataRecord& data) {
  const RunPart part = *data.header.part;
  Packet* run = active.window.FindPartialRun(data.header.sequence);
  if (run == nullptr || run->ip_size != part.run_size ||
      run->packet_count != part.run_packet_count) {
    DiscardPartialRun(active, data.header.sequence);
    run = context_.pool.AllocateIpPacket(part.run_size);
    run->sequence = data.header.sequence;
    run->packet_count = part.run_packet_count;
    AddPacketCount(active.key, run->packet_count);
    active.window.HoldPartialRun(run);
    ListHoldingChannel(active);
  }
  const RunPartSet bit = RunPartSet{1} << part.index;
  if ((run->received_parts & bit) != 0)
    context_.counters.discarded[DiscardReason::kDuplicate].Add();
  run->received_parts |= bit;
  run->ready_time = std::max(run->ready_time, context_.pool.ready_time());
  std::ranges::copy(data.ip_packet, run->ip_packet() + part.offset());
  if (run->received_parts != GetAllRunParts(run->packet_count)) return nullptr;
  AddPacketCount(active.key, -run->packet_count);
  return active.window.TakePartialRun(run->sequence);
}

bool Egress::HandleCopy(ActiveChannel& active, const DataRecord& data, Packet* storage) {
  const DataHeader& header = data.header;
  const auto discard = [&](DiscardReason reason) {
    context_.counters.discarded[reason].Add(header.packet_count);
    return true;
  };
  if (active.window.IsDuplicate(header.sequence)) return discard(DiscardReason::kDuplicate);
  if (!ports_[header.host_port].is_connected || active.channel->is_sealed)
    return discard(DiscardReason::kHostDisconnected);
  const bool is_ready =
      active.window.IsReady(header.sequence, header.predecessor, header.is_fragment) ||
      context_.config.settings.unsafe_disable_ordering;
  const bool is_admitted = active.window.FindPartialRun(header.sequence) != nullptr;
  if (!is_admitted && (!TryAdmit(active, header, is_ready) ||
                       (header.sequence != active.window.cumulative() && !ReserveLogSpace()))) {
    return discard(DiscardReason::kEgressFull);
  }

  Packet* packet = nullptr;
  if (header.part) [[unlikely]] {
    packet = JoinPart(active, data);
    if (packet == nullptr) return true;
    const Bytes run(packet->ip_packet(), packet->ip_size);
    if (!IsValidRun(run, packet->packet_count) || !IsAcceptablePayload(run, packet->packet_count)) {
      context_.pool.Release(packet);
      return false;
    }
  } else {
    if (is_admitted) DiscardPartialRun(active, header.sequence);
    packet = storage != nullptr ? storage->ShareIpPacket(data.ip_packet)
                                : context_.pool.CopyIpPacket(data.ip_packet);
    packet->packet_count = header.packet_count;
  }
  packet->sequence = header.sequence;
  packet->predecessor = header.predecessor;
  packet->flow_hash = header.flow_hash;
  packet->is_fragment = header.is_fragment;
  if (packet->ip_size > 0)
    packet->sender = FindSender(former_addresses_ ? *former_addresses_ : context_.config.addresses,
                                Bytes(packet->ip_packet(), packet->ip_size));
  packet->source_rack = active.key.source_rack;
  packet->traffic_class = active.key.traffic_class;
  packet->owner = header.ingress_incarnation;
  packet->queue_time = context_.now;
  AddPacketCount(active.key, packet->packet_count);
  if (is_ready) {
    active.window.MarkReleased(header.sequence);
    Enqueue(active, packet);
  } else {
    active.window.Hold(packet);
    ListHoldingChannel(active);
  }
  return true;
}

void Egress::Enqueue(ActiveChannel& active, Packet* packet) {
  packet->ready_time = active.release_time = std::max(packet->ready_time, active.release_time);
  // A placeholder has nothing for the host.
  if (packet->ip_size == 0) {
    log_.Resolve(active.key, active.window.cumulative(), packet->sequence);
    active.window.MarkResolved(packet->sequence);
    AddPacketCount(active.key, -1);
    return context_.pool.Release(packet);
  }
  ++active.channel->queued_count;
  PushPacket(active.key, *active.channel, packet);
}

void Egress::PushPacket(EgressChannelKey key, const Channel& channel, Packet* packet) {
  if (channel.is_backlog) key.traffic_class = GetBacklogClass(key.traffic_class);
  for (const Takeover& takeover : ports_[key.port].takeovers) {
    if (takeover.source_rack == key.source_rack) key.traffic_class = takeover.queue_class;
  }
  GetBuffer(key).queue.Push(packet);
  ports_[key.port].waiting_classes |= GetClassBit(key.traffic_class);
}

// A channel's packets must all be in one queue. It enters the lower one only when it has none, so
// that records which overtake each other cannot make it sort that queue again and again.
void Egress::UpdateBacklog(ActiveChannel& active, bool is_backlog) {
  Channel& channel = *active.channel;
  if (is_backlog && channel.queued_count > 0) return;
  channel.is_backlog = is_backlog;
  if (channel.queued_count > 0)
    RequeuePackets(active.key.port, GetBacklogClass(active.key.traffic_class));
}

void Egress::RequeuePackets(HostPortIndex port, TrafficClass queue_class) {
  SenderQueue& queue = ports_[port].buffers[queue_class].queue;
  PacketQueue packets;
  while (!queue.empty()) packets.PushBack(queue.Pop());
  ports_[port].waiting_classes &= ~GetClassBit(queue_class);
  packets.Drain([&](Packet* packet) {
    const EgressChannelKey key = GetKey(port, *packet);
    PushPacket(key, GetChannel(key), packet);
  });
}

void Egress::DiscardHeld(EgressChannelKey key, PacketQueue packets) {
  packets.Drain([&](Packet* packet) {
    AddPacketCount(key, -packet->packet_count);
    context_.Discard(packet, DiscardReason::kAbandoned);
  });
}

void Egress::ReleaseReadyPackets(ActiveChannel& active) {
  active.window.TakeReadyPackets().Drain([&](Packet* packet) {
    context_.counters.resequenced.Add(packet->packet_count);
    context_.counters.resequencing_wait.Record(context_.now - packet->queue_time);
    context_.waits.ReportEgressWait(WaitKind::kResequencing, *packet, active.key.port,
                                    context_.now);
    packet->queue_time = context_.now;
    Enqueue(active, packet);
  });
}

void Egress::ReleasePackets() {
  thread_work_count.scanned_entries += holding_channels_.size();
  std::erase_if(holding_channels_, [&](ActiveChannel* active) {
    if (std::exchange(active->has_new_arrivals, false)) ReleaseReadyPackets(*active);
    active->is_listed = active->window.has_held_packets();
    if (!active->is_listed && active->ack_time == kNever) ScheduleIdleCheck(*active);
    return !active->is_listed;
  });
}

Packet* Egress::PopScheduledPacket(HostPortIndex port) {
  Port& state = ports_[port];
  const ClassSet classes = state.waiting_classes;
  if (classes == 0) return nullptr;
  const TrafficClass traffic_class = state.scheduler.Select(classes);
  SenderQueue& queue = state.buffers[traffic_class].queue;
  Packet* packet = queue.Pop();
  if (queue.empty()) state.waiting_classes &= ~GetClassBit(traffic_class);
  state.scheduler.Charge(traffic_class, packet->ip_size, classes, context_.classes.minimum_shares);
  return packet;
}

Packet* Egress::PopPacket(HostPortIndex port) {
  if (!ports_[port].takeovers.empty()) PromoteTakeovers(port);
  while (Packet* packet = PopScheduledPacket(port)) {
    if (!ports_[port].takeovers.empty() && IsOfReplacedOwner(port, *packet))
      AdvanceTakeover(port, packet->source_rack);
    if (!DiscardIfAbandoned(port, packet)) return packet;
  }
  return nullptr;
}

bool Egress::DiscardIfAbandoned(HostPortIndex port, Packet* packet) {
  const EgressChannelKey key = GetKey(port, *packet);
  Channel& channel = GetChannel(key);
  const uint64_t cumulative = packet->owner == channel.owner
                                  ? channel.GetWritableBegin()
                                  : log_.GetReplacedRecord(key, packet->owner).GetWritableBegin();
  if (packet->sequence >= cumulative) return false;
  replaced_packets_.erase({&channel, packet->owner, packet->sequence});
  --channel.queued_count;
  AddPacketCount(key, -packet->packet_count);
  context_.Discard(packet, DiscardReason::kAbandoned);
  return true;
}

FrameEntry Egress::DescribeFrame(HostPortIndex port, const Packet& packet) {
  FrameEntry frame{.size = packet.output_size};
  if (packet.owner == 0) return frame;
  frame.packet_count = packet.packet_count;
  frame.size += (packet.packet_count - 1) * (kLengthPrefixSize + kEthernetHeaderSize);
  const Channel& channel = GetChannel(GetKey(port, packet));
  if (packet.owner == channel.owner) {
    frame.cumulative = channel.GetCumulative();
  } else {
    frame.replaced_owner = packet.owner;
    frame.cumulative = log_.GetReplacedRecord(GetKey(port, packet), packet.owner).sequence;
  }
  frame.source_rack = packet.source_rack;
  frame.traffic_class = packet.traffic_class;
  frame.cumulative = std::min(frame.cumulative, packet.sequence);
  frame.distance = packet.sequence - frame.cumulative;
  return frame;
}

void Egress::HandleWritten(HostPortIndex port, Packet* packet) {
  context_.waits.ReportEgressWait(WaitKind::kDestinationLink, *packet, port, context_.now);
  const EgressChannelKey key = GetKey(port, *packet);
  Channel& channel = GetChannel(key);
  if (channel.active != nullptr && packet->owner == channel.owner) {
    channel.active->window.MarkResolved(packet->sequence);
    RecordChange(*channel.active, packet->packet_count);
  } else if (packet->owner != 0) {
    replaced_packets_.erase({&channel, packet->owner, packet->sequence});
  }
  --channel.queued_count;
  AddPacketCount(key, -packet->packet_count);
  ++ports_[port].progress_count;
  context_.pool.Release(packet);
}

void Egress::RecordChange(ActiveChannel& active, size_t packet_count) {
  active.change_count += packet_count;
  const bool is_due = active.change_count >= kChangesPerAck;
  ScheduleAck(active, context_.now + (is_due ? Duration() : context_.limits.ack_delay));
}

void Egress::ScheduleAck(ActiveChannel& active, TimePoint time) {
  if (time >= active.ack_time) return;
  active.ack_time = time;
  ack_deadlines_.SetDeadline(active_.GetIndex(&active), time);
}

TimePoint Egress::SendAcks() {
  const auto serve_channel = [&](size_t index) {
    ActiveChannel& active = active_.GetObject(index);
    if (active.ack_time <= context_.now) SendReport(active);
    if (active.ack_time != kNever) return ack_deadlines_.SetDeadline(index, active.ack_time);
    if (!active.window.empty() || active.is_listed) return;
    active.channel->cumulative = active.window.cumulative();
    active.channel->active = nullptr;
    --GetBuffer(active.key).active_channel_count;
    active_.Destroy(&active);
    ack_deadlines_.SetDeadline(index, kNever);
  };
  ack_deadline_ = ack_deadlines_.HandleDueDeadlines(
      context_.now, serve_channel,
      [&](size_t index) { PrefetchBytes(&active_.GetObject(index), kActiveChannelFootprint); },
      [&](size_t index) { PrefetchObject(*active_.GetObject(index).channel); });
  return ack_deadline_;
}

// An equal share, plus whatever the port's channels leave unused: most send a packet or two, and
// must not hold an elephant down to their size.
uint32_t Egress::GetGrant(EgressChannelKey key) {
  if (!ports_[key.port].is_connected) return 0;
  const Buffer& buffer = GetBuffer(key);
  const size_t total = context_.limits.egress_grant;
  return std::max(total / buffer.active_channel_count,
                  total - std::min(total, buffer.packet_count));
}

void Egress::SendReport(ActiveChannel& active) {
  const Port& port = ports_[active.key.port];
  Ack ack;
  ack.host_port = active.key.port;
  ack.traffic_class = active.key.traffic_class;
  ack.ingress_incarnation = active.channel->owner;
  ack.egress_incarnation = context_.incarnation;
  ack.is_sealed = active.channel->is_sealed;
  ack.is_host_connected = port.is_connected && !ack.is_sealed;
  ack.is_host_blocked = port.is_blocked;
  ack.progress_count = port.progress_count;
  if (!ack.is_host_connected) {
    ack.write_count = port.write_count;
    ack.connection_count = context_.counters.host_ports[active.key.port].connection_count.Get();
  }
  ack.max_lag = std::chrono::floor<ChannelTicks>(std::exchange(active.max_lag, {}));
  ack.host_mtu = context_.limits.host_mtu;
  ack.grant = GetGrant(active.key);
  ack.has_overload_mark = std::exchange(active.has_overload_mark, false);
  ack.arrival_count = std::exchange(active.arrival_count, 0);
  if (ack.arrival_count > 0) {
    ack.mean_queue_delay =
        (std::exchange(active.queue_delay_sum, 0) + ack.arrival_count / 2) / ack.arrival_count;
  }
  ack.echoed_timestamp = active.newest_timestamp;
  active.window.FillReport(ack);
  active.change_count = 0;
  active.ack_time = kNever;
  SendAck(active.key.source_rack, ack);
}

void Egress::SendAck(RackId destination, const Ack& ack) {
  if (destination >= context_.config.addresses.rack_count()) return;
  Packet* packet =
      context_.pool.Allocate(GetMaxAckSize(ack.run_count, ack.partial_run_count) + kMaxAddedSize);
  packet->output_size = WriteAckRecord(destination, ack, packet->buffer);
  router_.SendControl(packet);
}

void Egress::EndPeriod() {
  if (former_addresses_ && CountPackets() == 0) former_addresses_.reset();
  log_.Reserve(CountPackets() + spare_log_count_);
  for (ActiveChannel* channel : holding_channels_) {
    ActiveChannel& active = *channel;
    // What a crashed owner left behind can never become ready. Probes can be stale, but discarding
    // a copy is always safe.
    const Incarnation advertised = router_.GetIncarnation(active.key.source_rack);
    const bool has_restarted = advertised != 0 && advertised != active.channel->owner;
    if (context_.now - active.arrival_time >
        (has_restarted ? context_.limits.dead_interval : context_.limits.give_up_timeout)) {
      DiscardHeld(active.key, active.window.TakeHeldPackets());
    }
  }
}

}  // namespace suvi
