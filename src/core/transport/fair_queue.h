#pragma once

#include <array>
#include <bitset>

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
    const uint16_t bucket = active_buckets_[active_start_];
    active_start_ = --active_count_ == 0 ? 0 : (active_start_ + 1) % kBucketCount;
    Packet* back = backs_[bucket];
    Packet* front = back->next;
    if (front == back) {
      is_active_[bucket] = false;
    } else {
      back->next = front->next;
      Activate(bucket);
    }
    return front;
  }

  template <typename Visitor>
  void ForEach(Visitor visit) const {
    for (size_t index = 0; index < active_count_; ++index) {
      Packet* back = backs_[active_buckets_[(active_start_ + index) % kBucketCount]];
      for (Packet* packet = back->next; packet != back; packet = packet->next) visit(*packet);
      visit(*back);
    }
    behind_fragment_.ForEach(visit);
  }

 private:
  void PushToBucket(Packet* packet) {
    const size_t bucket = packet->flow_hash % kBucketCount;
    Packet*& back = backs_[bucket];
    if (!is_active_[bucket]) {
      is_active_[bucket] = true;
      packet->next = packet;
      Activate(bucket);
    } else {
      packet->next = back->next;
      back->next = packet;
    }
    back = packet;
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
  // Each active bucket is a circular list, in which the back links to the front.
  std::array<Packet*, kBucketCount> backs_;
};

}  // namespace suvi
