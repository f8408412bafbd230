#pragma once

#include <utility>

#include "core/link/datagram_writer.h"
#include "core/wire/data_record.h"

namespace suvi {

// The records that wait for one link. Acknowledgments go first. A request for one waits among the
// data, so that its answer shows what became of the copies that were sent before it.
//
// The queue is bounded in time as well as in size, as in CoDel (RFC 8289): once waits have stayed
// above queue_timeout for as long again, records with such a wait are discarded. So no queue keeps
// its link full long after its senders have moved to other paths.
class LinkQueue {
 public:
  LinkQueue(SwitchContext& context, PortIndex port)
      : context_(context),
        counters_(context.counters.links[port]),
        is_tor_(context.config.is_tor()) {}

  [[nodiscard]] size_t byte_count() const { return byte_count_; }
  // The part of byte_count that a ToR forwards as other racks' data. Zero at other switches.
  [[nodiscard]] size_t transit_byte_count() const { return transit_byte_count_; }
  [[nodiscard]] size_t packet_count() const { return data_.size() + acks_.size(); }
  [[nodiscard]] size_t data_count() const { return data_count_; }
  [[nodiscard]] bool has_acks() const { return !acks_.empty(); }
  // The size of the next data record if that is a retransmission, and otherwise zero.
  [[nodiscard]] size_t GetNextRetransmissionSize() const {
    const bool is_retransmission =
        !data_.empty() && (data_.front()->output()[0] & kRetransmissionFlag) != 0;
    return is_retransmission ? data_.front()->output_size : 0;
  }
  // Among the data records that begin within the first `budget` bytes.
  [[nodiscard]] size_t GetLargestRecordSize(double budget) const {
    size_t size = 0;
    for (const Packet* packet = data_.front(); packet != nullptr && budget > 0;
         packet = packet->next) {
      size = std::max<size_t>(size, packet->output_size);
      budget -= packet->output_size;
    }
    return size;
  }

  // Takes the packet. If its queue is full, it discards that or another one.
  void Push(Packet* packet) { Push(packet, context_.now); }
  void Push(Packet* packet, TimePoint queue_time) {
    const SwitchLimits& limits = context_.limits;
    size_t& count = GetCount(*packet);
    if (count >= (IsData(*packet) ? limits.transit_buffer : limits.ack_buffer)) {
      // A slow switch fills its queue without any wait, and only a delay shrinks a window for good.
      has_overflowed_ |= IsData(*packet);
      if (!DisplacesFirstRecord(*packet)) return Discard(packet);
      Discard(Pop(data_));
    }
    ++count;
    packet->queue_time = queue_time;
    byte_count_ += packet->output_size;
    if (IsTransitData(*packet)) transit_byte_count_ += packet->output_size;
    (GetRecordType(packet->output()) == RecordType::kAck ? acks_ : data_).PushBack(packet);
  }

  // The switch's own stall is no sign of congestion. But a record that waits through a second one
  // is in a queue that the switch is too slow to drain.
  void HandleStall(Duration duration) {
    const TimePoint previous_end_time = std::exchange(stall_end_time_, context_.now);
    if (data_.empty()) return;
    if (discard_time_ != kNever && data_.front()->queue_time >= previous_end_time) {
      discard_time_ += duration;
    }
    Packet* packet = last_stalled_ != nullptr ? last_stalled_->next : data_.front();
    for (; packet != nullptr; packet = packet->next) {
      if (packet->queue_time >= previous_end_time) packet->queue_time += duration;
      packet->output()[0] |= kStallFlag;
    }
    last_stalled_ = data_.back();
  }

  // The routes have changed, so ExtractIf must see each present record before it is sent.
  void RequireCheck() {
    acks_.unchecked_count = acks_.size();
    data_.unchecked_count = data_.size();
  }
  [[nodiscard]] bool has_unchecked_records() const {
    return acks_.unchecked_count + data_.unchecked_count > 0;
  }
  // Moves the unchecked packets for which `predicate` holds to `extracted`. It stops once those
  // that it keeps fill `budget` bytes, so its work follows what is moved or sent, not the backlog.
  template <typename Predicate>
  void ExtractIf(double budget, Predicate predicate, PacketQueue& extracted) {
    for (RecordQueue* queue : {&acks_, &data_}) {
      Packet* previous = nullptr;
      size_t kept_count = 0;
      for (double kept_size = 0; kept_count < queue->unchecked_count &&
                                 (kept_size < budget || kept_count < kMinCheckedCount);) {
        Packet* packet = previous != nullptr ? previous->next : queue->front();
        if (predicate(*packet)) {
          extracted.PushBack(Remove(*queue, previous));
        } else {
          previous = packet;
          kept_size += packet->output_size;
          ++kept_count;
        }
      }
      if (kept_count == queue->unchecked_count) queue->unchecked_count = 0;
    }
  }

  // Writes the acknowledgments, and the requests before the first data record, and keeps them.
  void CopyControlRecords(double budget, DatagramWriter& writer) {
    for (Packet* packet : {acks_.front(), data_.front()}) {
      for (; packet != nullptr && !IsData(*packet) && HasBudget(budget, writer);
           packet = packet->next) {
        writer.AddRecord(packet->output());
      }
    }
  }

  // Both write records until `writer` has used `budget` bytes. Expired copies are discarded.
  void WriteAcks(double budget, DatagramWriter& writer) {
    while (!acks_.empty() && HasBudget(budget, writer)) writer.AddPacket(Pop(acks_));
  }
  // Returns whether it wrote a data record.
  bool WriteData(double budget, Rate rate, DatagramWriter& writer) {
    const double units_per_ns =
        kDelayUnitsPerTarget / static_cast<double>(context_.limits.queue_target.count());
    const Duration backlog_time = GetBacklogTime(budget, rate);
    PrefetchWaitingRecords(budget);
    bool has_written_data = false;
    while (!data_.empty() && HasBudget(budget, writer)) {
      Packet* packet = Pop(data_);
      PrefetchNextRecords();
      const Duration wait = context_.now - packet->queue_time;
      // The last copy is sent however old it is, since the link would otherwise stay idle.
      if (IsStandingQueue(wait) && !data_.empty()) {
        Discard(packet);
        continue;
      }
      const auto wait_ns = static_cast<double>(std::max(wait, backlog_time).count());
      const uint8_t delay =
          std::exchange(has_overflowed_, false)
              ? UINT8_MAX
              : static_cast<uint8_t>(std::min<double>(wait_ns * units_per_ns + 0.5, UINT8_MAX));
      uint8_t& longest_delay = packet->output()[kQueueDelayOffset];
      longest_delay = std::max(longest_delay, delay);
      if (IsData(*packet) && delay > kDelayUnitsPerTarget) counters_.marked_packets.Add();
      has_written_data |= IsData(*packet);
      writer.AddPacket(packet);
    }
    return has_written_data;
  }

 private:
  // A short queue is checked at once, so that no record waits for a hop that it will not take.
  static constexpr size_t kMinCheckedCount = 128;

  struct RecordQueue : PacketQueue {
    // The records at the front that precede the latest RequireCheck.
    size_t unchecked_count = 0;
  };

  static bool HasBudget(double budget, const DatagramWriter& writer) {
    return static_cast<double>(writer.byte_count()) < budget;
  }

  static bool IsData(const Packet& packet) {
    return GetRecordType(packet.output()) == RecordType::kData;
  }

  [[nodiscard]] bool IsTransitData(const Packet& packet) const {
    return is_tor_ && IsData(packet) && RoutedRecord(packet.output()).visited_count() > 1;
  }

  // A late switch keeps the first copies of each batch, and a retry can lose to them every time.
  // But only a channel's oldest packet lets the others be delivered.
  [[nodiscard]] bool DisplacesFirstRecord(const Packet& packet) const {
    const auto is_oldest = [](const Packet& copy) {
      const std::optional<DataRecord> data = ParseDataRecord(RoutedRecord(copy.output()));
      return data && data->header.sequence == data->header.base;
    };
    return IsData(packet) && (packet.output()[0] & kStallFlag) != 0 && is_oldest(packet) &&
           IsData(*data_.front()) && !is_oldest(*data_.front());
  }

  size_t& GetCount(const Packet& packet) { return IsData(packet) ? data_count_ : control_count_; }

  // How long the records that remain after this batch will take. While the queue grows, that is
  // longer than any record has waited, and tells the senders sooner.
  [[nodiscard]] Duration GetBacklogTime(double budget, Rate rate) const {
    const double backlog = static_cast<double>(byte_count_) - budget;
    if (backlog <= 0) return {};
    return rate.GetTransferTime(backlog);
  }

  void PrefetchNextRecords() const {
    if (data_.empty()) return;
    PrefetchLine(data_.front()->output().data());
    PrefetchLine(data_.front()->next);
  }

  // Records of earlier batches have left the cache, and the kernel would fetch them one by one.
  void PrefetchWaitingRecords(double budget) const {
    budget = std::min<double>(budget, DatagramBatch::kMaxSize);
    for (const Packet* packet = data_.front();
         packet != nullptr && budget > 0 && packet->queue_time < context_.now;
         packet = packet->next) {
      PrefetchBytes(packet->output().data(), packet->output_size);
      budget -= packet->output_size;
    }
  }

  // Takes each record's wait. A burst may exceed queue_timeout for as long again.
  bool IsStandingQueue(Duration wait) {
    const Duration timeout = context_.limits.queue_timeout;
    discard_time_ = wait <= timeout ? kNever : std::min(discard_time_, context_.now + timeout);
    return context_.now >= discard_time_;
  }

  void Discard(Packet* packet) {
    counters_.queue_full_packets.Add();
    context_.waits.ReportDiscard(*packet, context_.now);
    context_.Discard(packet, DiscardReason::kQueueFull);
  }

  Packet* Remove(RecordQueue& queue, Packet* previous) {
    Packet* packet = queue.RemoveAfter(previous);
    if (packet == last_stalled_) last_stalled_ = previous;
    if (queue.unchecked_count > 0) --queue.unchecked_count;
    byte_count_ -= packet->output_size;
    if (IsTransitData(*packet)) transit_byte_count_ -= packet->output_size;
    --GetCount(*packet);
    return packet;
  }

  Packet* Pop(RecordQueue& queue) { return Remove(queue, nullptr); }

  SwitchContext& context_;
  LinkCounters& counters_;
  bool is_tor_;
  RecordQueue acks_;
  RecordQueue data_;
  // The last record of data_ that HandleStall has seen.
  Packet* last_stalled_ = nullptr;
  size_t byte_count_ = 0;
  size_t transit_byte_count_ = 0;
  // Data records, and acknowledgments with requests.
  size_t data_count_ = 0;
  size_t control_count_ = 0;
  // Since the latest record was written.
  bool has_overflowed_ = false;
  // kNever unless the latest record waited longer than queue_timeout.
  TimePoint discard_time_ = kNever;
  TimePoint stall_end_time_ = TimePoint::min();
};

}  // namespace suvi
