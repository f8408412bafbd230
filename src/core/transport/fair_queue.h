#pragma once

#include <array>
#include <bitset>
#include <utility>

#include "core/runtime/packet.h"

namespace suvi {

// FIFO for each flow hash and round-robin across them, so that small flows pass elephants.
//
// A later IP fragment has no ports, so it may belong to any flow: nothing passes a fragment, and a
// fragment passes nothing.
template <size_t kBucketCount>
class FairQueue {
 public:
  // Leaves the arrays untouched: most queues are short-lived, and use one bucket.
  FairQueue() {}  // NOLINT(modernize-use-equals-default)

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] size_t size() const { return size_; }

  void Push(Packet* packet) {
    ++size_;
    if (packet->is_fragment || !behind_fragment_.empty()) {
      behind_fragment_.PushBack(packet);
    } else {
      PushToBucket(packet);
    }
  }

  // The queue must not be empty.
  Packet* Pop() {
    --size_;
    if (active_count_ == 0) return PopFragment();
    const uint16_t bucket = TakeActiveBucket();
    List& list = lists_[bucket];
    Packet* front = list.front;
    list.front = front->next;
    if (list.front == nullptr) {
      is_active_[bucket] = false;
    } else {
      // A packet that has waited in a long queue has left the cache.
      PrefetchObject(*list.front);
      Activate(bucket);
    }
    return front;
  }

  // The packet that Pop returns next. The queue must not be empty.
  [[nodiscard]] const Packet* front() const {
    return active_count_ == 0 ? behind_fragment_.front()
                              : lists_[active_buckets_[active_start_]].front;
  }

  // Whether some packet has a queue_time up to `time`. Those times must ascend with each Push.
  [[nodiscard]] bool HasPacketQueuedBy(TimePoint time) const {
    if (active_count_ == 0) return !empty() && front()->queue_time <= time;
    for (size_t index = 0; index < active_count_; ++index) {
      if (GetActiveList(index).front->queue_time <= time) return true;
    }
    return false;
  }

  // Moves such packets to `output` until that has `max_size`. The order rules of Pop apply.
  void ExtractPacketsQueuedBy(TimePoint time, size_t max_size, PacketQueue& output) {
    while (output.size() < max_size && HasPacketQueuedBy(time)) {
      if (active_count_ == 0) {
        output.PushBack(Pop());
        continue;
      }
      const uint16_t bucket = TakeActiveBucket();
      Packet*& packet = lists_[bucket].front;
      for (; packet != nullptr && packet->queue_time <= time && output.size() < max_size; --size_) {
        output.PushBack(std::exchange(packet, packet->next));
      }
      is_active_[bucket] = packet != nullptr;
      if (packet != nullptr) Activate(bucket);
    }
  }

  template <typename Visitor>
  void ForEach(Visitor visit) const {
    for (size_t index = 0; index < active_count_; ++index) {
      const List& list = GetActiveList(index);
      for (Packet* packet = list.front; packet != nullptr; packet = packet->next) visit(*packet);
    }
    behind_fragment_.ForEach(visit);
  }

 private:
  // Unlike a PacketQueue, it needs no initialization.
  struct List {
    Packet* front;
    Packet* back;
  };

  void PushToBucket(Packet* packet) {
    const size_t bucket = packet->flow_hash % kBucketCount;
    List& list = lists_[bucket];
    if (!is_active_[bucket]) {
      is_active_[bucket] = true;
      list.front = packet;
      Activate(bucket);
    } else {
      list.back->next = packet;
    }
    packet->next = nullptr;
    list.back = packet;
  }

  // `index` counts in service order.
  [[nodiscard]] const List& GetActiveList(size_t index) const {
    return lists_[active_buckets_[(active_start_ + index) % kBucketCount]];
  }

  uint16_t TakeActiveBucket() {
    const uint16_t bucket = active_buckets_[active_start_];
    active_start_ = --active_count_ == 0 ? 0 : (active_start_ + 1) % kBucketCount;
    return bucket;
  }

  void Activate(size_t bucket) {
    active_buckets_[(active_start_ + active_count_++) % kBucketCount] = bucket;
  }

  Packet* PopFragment() {
    Packet* fragment = behind_fragment_.PopFront();
    while (!behind_fragment_.empty() && !behind_fragment_.front()->is_fragment) {
      PushToBucket(behind_fragment_.PopFront());
    }
    return fragment;
  }

  size_t size_ = 0;
  size_t active_start_ = 0;
  size_t active_count_ = 0;
  // The oldest fragment and everything that came after it.
  PacketQueue behind_fragment_;
  // The buckets that hold packets, and a ring of them in service order.
  std::bitset<kBucketCount> is_active_;
  std::array<uint16_t, kBucketCount> active_buckets_;
  std::array<List, kBucketCount> lists_;
};

}  // namespace suvi
