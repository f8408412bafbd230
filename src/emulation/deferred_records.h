#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "core/runtime/packet.h"
#include "core/runtime/switch_limits.h"

namespace suvi {

// The records that have reached their destination ToR before their ready time.
//
// Wire stamps are rounded, and count from arrivals that the machine delays unequally, so two ready
// times can be out of order. A wire never reorders: a record also waits for the earlier records of
// its flow from the same neighbor.
class DeferredRecords {
 public:
  [[nodiscard]] bool empty() const { return heap_.empty(); }
  [[nodiscard]] TimePoint deadline() const { return empty() ? kNever : heap_.front().due_time; }

  // Returns when `record`, whose stamp gives `ready_time`, is due.
  [[nodiscard]] TimePoint GetDueTime(RoutedRecord record, TimePoint ready_time) const {
    if (empty() || !record.is_data()) return ready_time;
    const auto found = last_due_times_.find(GetOrderKey(record));
    return found == last_due_times_.end() ? ready_time : std::max(ready_time, found->second);
  }

  // `due_time` comes from GetDueTime. Returns false, and discards the record, if it does not fit.
  [[nodiscard]] bool Push(RoutedRecord record, TimePoint due_time, PacketPool& pool) {
    if (heap_.size() == SwitchLimits::kDeferredBuffer) return false;
    if (record.is_data()) last_due_times_[GetOrderKey(record)] = due_time;
    heap_.push_back({due_time, push_count_++, pool.RetainOrCopyRecord(record.bytes())});
    std::ranges::push_heap(heap_, std::greater());
    return true;
  }

  // Returns the packets that are due at `now`, in order, each with its due time as ready_time.
  PacketQueue TakeDuePackets(TimePoint now) {
    PacketQueue packets;
    if (deadline() > now) return packets;
    PrefetchElements(std::span(heap_).first(std::min(heap_.size(), kMaxPrefetchCount)));
    while (deadline() <= now) {
      heap_.front().packet->ready_time = deadline();
      packets.PushBack(heap_.front().packet);
      std::ranges::pop_heap(heap_, std::greater());
      heap_.pop_back();
    }
    // A past due time defers nothing, so those are erased in one pass, which also warms the map.
    taken_count_ += packets.size();
    if (taken_count_ * kScannedSlotsPerPacket >= last_due_times_.capacity()) {
      taken_count_ = 0;
      absl::erase_if(last_due_times_, [&](const auto& flow) { return flow.second <= now; });
    }
    return packets;
  }

 private:
  static constexpr size_t kMaxPrefetchCount = 256;
  static constexpr size_t kScannedSlotsPerPacket = 16;

  struct Entry {
    auto operator<=>(const Entry&) const = default;

    TimePoint due_time;
    uint64_t push_index;
    Packet* packet;
  };

  static uint64_t GetOrderKey(RoutedRecord record) {
    return uint64_t{record.GetVisited(record.visited_count() - 1)} << 32 | record.flow_hash();
  }

  std::vector<Entry> heap_;
  uint64_t push_count_ = 0;
  absl::flat_hash_map<uint64_t, TimePoint> last_due_times_;
  // Since the last pass over last_due_times_.
  size_t taken_count_ = 0;
};

}  // namespace suvi
