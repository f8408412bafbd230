#include "core/link/link_queue.h"

#include "core/wire/data_record.h"

namespace suvi {
namespace {

using Action = ClassQueue::Action;

// A short queue is checked at once, so that no record waits for a hop that it will not take.
constexpr size_t kMinCheckedCount = 128;
// No other class displaces the records of one that has up to this part of transit_buffer, so that
// it can use its minimum share.
constexpr size_t kReservedBufferDivisor = 16;
// A flow causes its class's queue if its own is at least this part of the longest one.
constexpr double kMinLongFlowLength = 0.5;
constexpr size_t kMaxStallCount = 64;

// Of a class that waits for higher ones, behind the record that leaves.
constexpr size_t kMinQueuePackets = 2;

bool HasBudget(double budget, const DatagramWriter& writer) {
  return static_cast<double>(writer.byte_count()) < budget;
}

bool IsData(const Packet& packet) { return RoutedRecord(packet.output()).is_data(); }

bool IsOldestOfChannel(const Packet& packet) {
  const std::optional<DataRecord> data = ParseDataRecord(RoutedRecord(packet.output()));
  return data && data->header.sequence == data->header.base;
}

// A late switch keeps the first copies of each batch, and a retry can lose to them every time.
// But only a channel's oldest packet lets the others be delivered.
bool DisplacesFirstRecord(const Packet& arrival, const Packet& first) {
  return (arrival.output()[0] & kStallFlag) != 0 && IsOldestOfChannel(arrival) && IsData(first) &&
         !IsOldestOfChannel(first);
}

}  // namespace

bool LinkQueue::HasLocalCapacity(TrafficClass traffic_class, double budget) const {
  const Class& queue = classes_[traffic_class];
  if (queue.local_byte_count == 0) return true;
  if (slot_count_ >= context_.limits.transit_buffer &&
      FindVictimClass(traffic_class) == traffic_class) {
    return false;
  }
  const auto higher_size = static_cast<double>(GetByteCountUpTo(traffic_class) - queue.byte_count);
  // A class that its share empties within a batch earns nothing in the rest of it.
  const double min_size = budget * context_.classes.minimum_shares[traffic_class] / 100 +
                          ((waiting_ & (GetClassBit(traffic_class) - 1)) != 0
                               ? static_cast<double>(context_.limits.host_mtu)
                               : 0);
  return static_cast<double>(queue.local_byte_count) < std::max(budget - higher_size, min_size);
}

size_t LinkQueue::GetNextRetransmissionSize() const {
  size_t size = 0;
  ForEachWaitingClass([&](TrafficClass index) {
    const Bytes record = classes_[index].records.front().output();
    if ((record[0] & kRetransmissionFlag) != 0) size = std::max(size, record.size());
  });
  return size;
}

size_t LinkQueue::GetLargestRecordSize(double budget) {
  size_t size = 0;
  ForEachWaitingClass([&](TrafficClass index) {
    double rest = budget;
    classes_[index].records.Scan([&](const Packet& packet) {
      if (rest <= 0) return Action::kStop;
      size = std::max<size_t>(size, packet.output_size);
      rest -= packet.output_size;
      return Action::kKeep;
    });
  });
  return size;
}

// A record that carries several packets takes the memory of several.
inline size_t LinkQueue::CountSlots(const Packet& packet) const {
  const size_t slot_size = context_.limits.host_mtu;
  return packet.output_size < 2 * slot_size ? 1 : packet.output_size / slot_size;
}

void LinkQueue::Push(Packet* packet, TimePoint queue_time) {
  const RoutedRecord record(packet->output());
  if (record.type() == RecordType::kAck) {
    PushAck(record, packet->ready_time, [&](uint8_t* buffer) {
      return std::ranges::copy(record.bytes(), buffer).out - buffer;
    });
    return context_.pool.Release(packet);
  }
  if (!record.is_data()) {
    if (control_count_ >= context_.limits.ack_buffer) return Discard(packet);
    ++control_count_;
  } else if (slot_count_ + CountSlots(*packet) > context_.limits.transit_buffer &&
             !MakeRoom(*packet)) {
    return Discard(packet);
  }
  packet->queue_time = queue_time;
  packet->route_version = route_version_;
  byte_count_ += packet->output_size;

  Class& queue = classes_[record.scheduling_class()];
  waiting_ |= GetClassBit(record.scheduling_class());
  queue.byte_count += packet->output_size;
  queue.records.Push(packet);
  if (!record.is_data()) return;
  ++data_count_;
  const size_t slot_count = CountSlots(*packet);
  queue.slot_count += slot_count;
  slot_count_ += slot_count;
  if (record.visited_count() == 1) {
    queue.local_byte_count += packet->output_size;
  } else {
    ++queue.transit_count;
  }
}

inline void LinkQueue::ReleaseBytes(size_t size, uint16_t route_version) {
  byte_count_ -= size;
  if (unchecked_count_ == 0) return;
  if (route_version != route_version_) --unchecked_count_;
  // `route_version_` wraps around, so a record can have been missed above.
  if (byte_count_ == 0) unchecked_count_ = 0;
}

inline void LinkQueue::ReleaseAck(const AckQueue::Entry& entry) {
  ReleaseBytes(entry.record.size(), entry.header.route_version);
  --control_count_;
}

inline Packet* LinkQueue::Release(Packet* packet) {
  const RoutedRecord record(packet->output());
  ReleaseBytes(packet->output_size, packet->route_version);
  --(record.is_data() ? data_count_ : control_count_);
  Class& queue = classes_[record.scheduling_class()];
  queue.byte_count -= packet->output_size;
  if (queue.byte_count == 0) waiting_ &= ~GetClassBit(record.scheduling_class());
  if (!record.is_data()) return packet;
  const size_t slot_count = CountSlots(*packet);
  queue.slot_count -= slot_count;
  slot_count_ -= slot_count;
  if (record.visited_count() == 1) {
    queue.local_byte_count -= packet->output_size;
  } else {
    --queue.transit_count;
  }
  return packet;
}

void LinkQueue::OrderFairly(TrafficClass traffic_class) {
  Class& queue = classes_[traffic_class];
  if (context_.config.is_tor() && (queue.transit_count > 0 || queue.records.has_order()))
    queue.records.OrderFairly(context_.ready_channel_counts[traffic_class]);
}

TrafficClass LinkQueue::FindVictimClass(TrafficClass arriving_class) const {
  const size_t reserved_count = context_.limits.transit_buffer / kReservedBufferDivisor;
  for (TrafficClass index = kTrafficClassCount; index-- > 0;) {
    // The arrival counts too.
    if (classes_[index].slot_count + (index == arriving_class ? 1 : 0) > reserved_count)
      return index;
  }
  return arriving_class;
}

bool LinkQueue::MakeRoom(const Packet& arrival) {
  const TrafficClass arriving_class = RoutedRecord(arrival.output()).scheduling_class();
  // An empty queue takes a record of any size.
  while (slot_count_ + CountSlots(arrival) > context_.limits.transit_buffer && data_count_ > 0) {
    const TrafficClass victim_class = FindVictimClass(arriving_class);
    Class& queue = classes_[victim_class];
    // A slow switch fills its queue without any wait, and only a delay shrinks a window for good.
    queue.has_overflowed = true;
    if (victim_class == arriving_class &&
        (queue.slot_count == 0 || !DisplacesFirstRecord(arrival, queue.records.front()))) {
      return false;
    }
    PacketQueue victims;
    queue.records.Scan(
        [&](const Packet& packet) {
          if (!victims.empty()) return Action::kStop;
          return IsData(packet) ? Action::kRemove : Action::kKeep;
        },
        &victims);
    Discard(Release(victims.PopFront()));
  }
  return true;
}

void LinkQueue::HandleStall(Duration duration) {
  if (waiting_ == 0) return;
  ForEachWaitingClass([&](TrafficClass index) {
    Class& queue = classes_[index];
    const bool is_first_stall =
        stalls_.empty() || queue.records.front().queue_time >= stalls_.back().end_time;
    if (queue.discard_time != kNever && is_first_stall) queue.discard_time += duration;
  });
  if (stalls_.size() == kMaxStallCount) stalls_.erase(stalls_.begin());
  stalls_.push_back({context_.now, duration});
}

inline Duration LinkQueue::MarkStall(Packet& packet) const {
  if (stalls_.empty() || packet.queue_time >= stalls_.back().end_time) return {};
  packet.output()[0] |= kStallFlag;
  return std::ranges::upper_bound(stalls_, packet.queue_time, {}, &Stall::end_time)->duration;
}

void LinkQueue::ExtractIf(double budget, absl::FunctionRef<bool(RoutedRecord)> predicate,
                          PacketQueue& extracted) {
  double kept_size = 0;
  size_t kept_count = 0;
  const auto check = [&](Bytes record, uint16_t& route_version) {
    if (unchecked_count_ == 0 || (kept_size >= budget && kept_count >= kMinCheckedCount)) {
      return Action::kStop;
    }
    if (route_version != route_version_) {
      if (predicate(RoutedRecord(record))) return Action::kRemove;
      route_version = route_version_;
      --unchecked_count_;
    }
    kept_size += static_cast<double>(record.size());
    ++kept_count;
    return Action::kKeep;
  };
  acks_.Scan([&](AckQueue::Entry& entry) {
    const Action action = check(entry.record, entry.header.route_version);
    if (action != Action::kRemove) return action;
    ReleaseAck(entry);
    Packet* packet = context_.pool.CopyRecord(entry.record);
    packet->ready_time = packet->queue_time = entry.header.ready_time;
    packet->hop.port = port_;
    extracted.PushBack(packet);
    return action;
  });
  const auto check_packet = [&](Packet& packet) {
    const Action action = check(packet.output(), packet.route_version);
    if (action == Action::kRemove) MarkStall(*Release(&packet));
    return action;
  };
  ForEachWaitingClass([&](TrafficClass index) {
    kept_size = 0;
    kept_count = 0;
    // WriteData must find the same order.
    if (static_cast<double>(byte_count_) > budget) OrderFairly(index);
    classes_[index].records.Scan(check_packet, &extracted);
  });
}

void LinkQueue::CopyControlRecords(double budget, DatagramWriter& writer) {
  const auto copy = [&](Bytes record) {
    if (RoutedRecord(record).is_data() || !HasBudget(budget, writer)) return Action::kStop;
    writer.AddRecord(record);
    return Action::kKeep;
  };
  acks_.Scan([&](const AckQueue::Entry& entry) { return copy(entry.record); });
  ForEachWaitingClass([&](TrafficClass index) {
    classes_[index].records.Scan([&](const Packet& packet) { return copy(packet.output()); });
  });
}

void LinkQueue::WriteAcks(double budget, DatagramWriter& writer) {
  while (!acks_.empty() && HasBudget(budget, writer)) {
    const AckQueue::Entry entry = acks_.PopFront();
    ReleaseAck(entry);
    writer.AddAck(entry.record, entry.header.ready_time);
  }
}

bool LinkQueue::WriteData(double budget, Rate rate, DatagramWriter& writer) {
  if (waiting_ == 0) return false;
  // The last record may overdraw the budget.
  const bool is_contended =
      HasBudget(budget, writer) && static_cast<double>(writer.byte_count() + byte_count_) >
                                       budget + static_cast<double>(context_.limits.host_mtu);
  // How long the records that remain after this batch will take. While the queue grows, that is
  // longer than any record has waited, and tells the senders sooner.
  PerClass<double> backlog_times_ns = {};
  ForEachWaitingClass([&](TrafficClass index) {
    if (is_contended) OrderFairly(index);
    const double backlog = static_cast<double>(GetByteCountUpTo(index)) - budget;
    if (backlog > 0) backlog_times_ns[index] = rate.GetExactTransferTime(backlog).count();
  });
  const double units_per_ns =
      kDelayUnitsPerTarget / static_cast<double>(context_.limits.GetQueueTarget(port_).count());
  bool has_written_data = false;
  while (waiting_ != 0 && HasBudget(budget, writer)) {
    const ClassSet waiting = waiting_;
    const TrafficClass index = scheduler_.Select(waiting);
    Class& queue = classes_[index];
    const auto [packet, relative_length] = queue.records.PopFront();
    Release(packet);
    if (queue.byte_count > 0) {
      const Packet& next = queue.records.front();
      PrefetchLine(next.output().data());
      PrefetchLine(&next.output().back());
      PrefetchLine(next.next);
    }
    packet->queue_time += MarkStall(*packet);
    const Duration wait = context_.now - packet->queue_time;
    // The last copy is sent however old it is, since the class would otherwise miss its turn.
    if (IsStandingQueue(queue, wait, relative_length) && queue.byte_count > 0) {
      Discard(packet);
      continue;
    }
    // A class earns its minimum share only while it has a record here. So the wait behind higher
    // classes must not shrink its windows to less than keeps one (RFC 8289, section 4.2).
    const bool is_minimal_queue = (passed_ & GetClassBit(index)) != 0 &&
                                  queue.byte_count < kMinQueuePackets * context_.limits.host_mtu;
    passed_ = (passed_ | -GetClassBit(index + 1)) & waiting & ~GetClassBit(index);
    const double wait_ns = is_minimal_queue ? 0
                                            : std::max(static_cast<double>(wait.count()),
                                                       relative_length * backlog_times_ns[index]);
    const uint8_t delay =
        relative_length >= kMinLongFlowLength && std::exchange(queue.has_overflowed, false)
            ? UINT8_MAX
            : static_cast<uint8_t>(std::min<double>(wait_ns * units_per_ns + 0.5, UINT8_MAX));
    uint8_t& longest_delay = packet->output()[kQueueDelayOffset];
    longest_delay = std::max(longest_delay, delay);
    LinkClassCounters& counters = counters_.classes[index];
    counters.tx_bytes.Add(packet->output_size);
    if (IsData(*packet)) {
      has_written_data = true;
      if (delay > kDelayUnitsPerTarget) {
        counters_.marked_packets.Add();
        counters.marked_packets.Add();
      }
    }
    scheduler_.Charge(index, packet->output_size, waiting, context_.classes.minimum_shares);
    // A record of an earlier batch, or of a long one, has left the cache, and the copy of its
    // datagram would fetch it line by line.
    if (wait > Duration::zero() || context_.is_cache_cold)
      PrefetchBytes(packet->output().data(), packet->output_size);
    writer.AddPacket(packet);
  }
  if (waiting_ == 0) stalls_.clear();
  return has_written_data;
}

void LinkQueue::PublishByteCounts() {
  counters_.queue_bytes.Set(byte_count_);
  for (ClassSet rest = std::exchange(published_, waiting_) | waiting_; rest != 0;
       rest &= rest - 1) {
    const TrafficClass index = std::countr_zero(rest);
    counters_.classes[index].queue_bytes.Set(classes_[index].byte_count);
  }
}

// A burst may exceed queue_timeout for as long again. A light flow passes a standing queue, so its
// short wait does not show that the queue has ended.
inline bool LinkQueue::IsStandingQueue(Class& queue, Duration wait, double relative_length) const {
  const Duration timeout = context_.limits.queue_timeout;
  if (wait <= timeout) {
    if (relative_length >= kMinLongFlowLength) queue.discard_time = kNever;
    return false;
  }
  queue.discard_time = std::min(queue.discard_time, context_.now + timeout);
  return context_.now >= queue.discard_time;
}

void LinkQueue::CountDiscard(RoutedRecord record, size_t packet_count) {
  counters_.queue_full_packets.Add();
  counters_.classes[record.scheduling_class()].queue_full_packets.Add();
  context_.counters.discarded[DiscardReason::kQueueFull].Add(packet_count);
}

void LinkQueue::Discard(Packet* packet) {
  CountDiscard(RoutedRecord(packet->output()), packet->packet_count);
  context_.waits.ReportDiscard(*packet, context_.now);
  context_.pool.Release(packet);
}

}  // namespace suvi
