#pragma once

#include "core/link/datagram_writer.h"

namespace suvi {

// The records that wait for one link. Acknowledgments go before data.
class LinkQueue {
 public:
  LinkQueue(SwitchContext& context, PortIndex port)
      : context_(context), counters_(context.counters.links[port]) {}

  [[nodiscard]] size_t byte_count() const { return byte_count_; }
  [[nodiscard]] size_t packet_count() const { return data_.size() + acks_.size(); }
  [[nodiscard]] bool has_acks() const { return !acks_.empty(); }

  // Takes the packet, and discards it if its queue is full.
  void Push(Packet* packet) {
    const bool is_data = GetRecordType(packet->output()) == RecordType::kData;
    PacketQueue& queue = is_data ? data_ : acks_;
    if (queue.size() >= (is_data ? context_.limits.transit_buffer : context_.limits.ack_buffer)) {
      return Discard(packet);
    }
    packet->queue_time = context_.now;
    byte_count_ += packet->output_size;
    queue.PushBack(packet);
  }

  // Moves the packets for which `predicate` holds to `extracted`.
  template <typename Predicate>
  void ExtractIf(Predicate predicate, PacketQueue& extracted) {
    for (PacketQueue* queue : {&acks_, &data_}) {
      queue->ExtractIf(predicate).Drain([&](Packet* packet) {
        byte_count_ -= packet->output_size;
        extracted.PushBack(packet);
      });
    }
  }

  // Both write records until `writer` has used `budget` bytes. Expired copies are discarded.
  void WriteAcks(double budget, DatagramWriter& writer) {
    while (!acks_.empty() && HasBudget(budget, writer)) writer.AddPacket(Pop(acks_));
  }
  void WriteData(double budget, DatagramWriter& writer, PhysicalLayer& physical_layer) {
    const double units_per_ns =
        kDelayUnitsPerTarget / static_cast<double>(context_.limits.queue_target.count());
    while (!data_.empty() && HasBudget(budget, writer)) {
      Packet* packet = Pop(data_);
      const Duration wait = context_.now - packet->queue_time;
      // The last copy is sent however old it is, since the link would otherwise stay idle.
      if (CheckExpiry(*packet, wait) && !data_.empty()) {
        Discard(packet);
        continue;
      }
      const auto wait_ns = static_cast<double>(wait.count());
      const auto delay =
          static_cast<uint8_t>(std::min<double>(wait_ns * units_per_ns + 0.5, UINT8_MAX));
      uint8_t& longest_delay = packet->output()[kQueueDelayOffset];
      longest_delay = std::max(longest_delay, delay);
      if (delay > kDelayUnitsPerTarget) counters_.marked_packets.Add();
      physical_layer.ObserveDataRecord(*packet);
      writer.AddPacket(packet);
    }
  }

 private:
  static bool HasBudget(double budget, const DatagramWriter& writer) {
    return static_cast<double>(writer.byte_count()) < budget;
  }

  // Also notes a short wait.
  bool CheckExpiry(Packet& packet, Duration wait) {
    const Duration timeout = context_.limits.queue_timeout;
    if (wait <= timeout) short_wait_time_ = context_.now;
    return wait > timeout && (RoutedRecord(packet.output()).can_expire() ||
                              context_.now - short_wait_time_ > context_.limits.transient_duration);
  }

  void Discard(Packet* packet) {
    counters_.queue_full_packets.Add();
    context_.Discard(packet, DiscardReason::kQueueFull);
  }

  Packet* Pop(PacketQueue& queue) {
    byte_count_ -= queue.front()->output_size;
    return queue.PopFront();
  }

  SwitchContext& context_;
  LinkCounters& counters_;
  PacketQueue acks_;
  PacketQueue data_;
  size_t byte_count_ = 0;
  // When a copy last left within queue_timeout.
  TimePoint short_wait_time_;
};

}  // namespace suvi
