// The data records and requests of one traffic class that wait for one link.
//
// While the link can send them all, they stay in order of arrival, sparse ones first, which costs
// nothing. Otherwise OrderFairly applies start-time fair queuing (Goyal, Vin and Cheng, SIGCOMM
// 1996) over their channels: each backlogged channel gets the same rate, and one that sends less
// passes them all. A channel's records keep their order, except that a sparse one may pass others.
//
// The channels that start at this ToR count as one flow, weighted by their number: their packets
// wait in the Ingress, which gives them fair turns.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "core/runtime/packet.h"

namespace suvi {

class ClassQueue {
 public:
  struct Departure {
    Packet* packet;
    // The length of its flow's queue relative to the longest one; 1 without OrderFairly.
    double relative_length;
  };

  ClassQueue();
  ClassQueue(ClassQueue&&) noexcept;
  ~ClassQueue();

  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] size_t size() const { return ordered_count_ + sparse_.size() + others_.size(); }
  // The queue must not be empty.
  [[nodiscard]] const Packet& front() const {
    if (ordered_count_ > 0) return GetFirstOrdered();
    return *(sparse_.empty() ? others_ : sparse_).front();
  }

  void Push(Packet* packet) {
    (RoutedRecord(packet->output()).is_sparse() ? sparse_ : others_).PushBack(packet);
  }
  // Orders the records that have arrived since the last call. `local_weight` is the number of this
  // ToR's channels that compete for the link.
  void OrderFairly(size_t local_weight);
  // The queue must not be empty.
  Departure PopFront() {
    if (ordered_count_ > 0) return PopFirstOrdered();
    return {(sparse_.empty() ? others_ : sparse_).PopFront(), 1};
  }
  // Removes the data record that would leave last, which is one of the longest flow. There must be
  // one, and OrderFairly must have been called since the last Push.
  Packet* PopLastData();

  enum class Action : uint8_t { kKeep, kRemove, kStop };
  using Visitor = absl::FunctionRef<Action(Packet&)>;
  // Calls `visit` for the records in the order of PopFront, and does what it returns. `removed`
  // takes those of kRemove.
  void Scan(Visitor visit, PacketQueue* removed = nullptr);
  // The same for a plain list. Returns false after kStop.
  static bool ScanList(PacketQueue& list, Visitor visit, PacketQueue* removed = nullptr);

 private:
  struct FairOrder;

  [[nodiscard]] const Packet& GetFirstOrdered() const;
  Departure PopFirstOrdered();
  void UpdateOrderedCount();

  size_t ordered_count_ = 0;
  // The arrivals since OrderFairly.
  PacketQueue sparse_;
  PacketQueue others_;
  // Null until the first OrderFairly.
  std::unique_ptr<FairOrder> order_;
};

}  // namespace suvi
