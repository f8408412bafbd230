// The data records and requests of one traffic class that wait for one link.
//
// Sparse records go first, and the others in order of arrival. The channels' windows all see the
// same delay, and so share the link equally; fair queuing among them lengthens steps, as
// journal/link-scheduler.md shows.
//
// A ToR's own channels wait in the Ingress instead, where no transit sender sees them. So if a link
// has both, OrderFairly applies start-time fair queuing (Goyal, Vin and Cheng, SIGCOMM 1996): each
// transit channel is a flow, and the local ones together are a flow that is weighted by their
// number.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "core/runtime/packet.h"

namespace suvi {

class ClassQueue {
 public:
  struct Departure {
    Packet* packet;
    // The length of its flow's queue relative to the longest one.
    double relative_length;
  };

  ClassQueue();
  ClassQueue(ClassQueue&&) noexcept;
  ~ClassQueue();

  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] size_t size() const { return ordered_count_ + sparse_.size() + others_.size(); }
  // Some records are from before the latest OrderFairly.
  [[nodiscard]] bool has_order() const { return ordered_count_ > 0; }
  // The queue must not be empty.
  [[nodiscard]] const Packet& front() const {
    if (ordered_count_ > 0) return GetFirstOrdered();
    return *(IsSparseNext() ? sparse_ : others_).front();
  }

  void PrefetchFronts() const {
    for (const PacketQueue* list : {&sparse_, &others_}) {
      if (!list->empty()) PrefetchLine(list->front());
    }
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
    if (!IsSparseNext()) {
      passing_count_ -= passing_count_ > 0 ? 1 : 0;
      return {others_.PopFront(), 1};
    }
    passing_count_ = others_.empty() ? 0 : std::min(passing_count_ + 1, kSparseWeight);
    const double length = static_cast<double>(sparse_.size()) / static_cast<double>(size());
    return {sparse_.PopFront(), length};
  }

  enum class Action : uint8_t { kKeep, kRemove, kStop };
  using Visitor = absl::FunctionRef<Action(Packet&)>;
  // Calls `visit` for the records in about the order of PopFront, and does what it returns.
  // `removed` takes those of kRemove.
  void Scan(Visitor visit, PacketQueue* removed = nullptr);

 private:
  struct FairOrder;

  // This many sparse records pass the others at once, and then one for each of those. Slow flows
  // consist of sparse records, and many of them would otherwise take the whole link. In the fair
  // order, a flow's sparse records get this multiple of its others' rate.
  static constexpr uint32_t kSparseWeight = 32;

  [[nodiscard]] bool IsSparseNext() const {
    return !sparse_.empty() && (others_.empty() || passing_count_ < kSparseWeight ||
                                sparse_.front()->queue_time <= others_.front()->queue_time);
  }
  // As Scan. Returns false after kStop.
  static bool ScanList(PacketQueue& list, Visitor visit, PacketQueue* removed);
  [[nodiscard]] const Packet& GetFirstOrdered() const;
  Departure PopFirstOrdered();
  void UpdateOrderedCount();

  uint32_t ordered_count_ = 0;
  // How many more sparse records than others have left while both waited.
  uint32_t passing_count_ = 0;
  // The arrivals since OrderFairly.
  PacketQueue sparse_;
  PacketQueue others_;
  // Null until the first OrderFairly.
  std::unique_ptr<FairOrder> order_;
};

}  // namespace suvi
