#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>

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
  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] TimePoint deadline() const { return empty() ? kNever : entries_.top().due_time; }

  // Returns when `record`, whose stamp gives `ready_time`, is due.
  [[nodiscard]] TimePoint GetDueTime(RoutedRecord record, TimePoint ready_time) const {
    if (empty() || !record.is_data()) return ready_time;
    const auto found = last_due_times_.find(GetOrderKey(record));
    return found == last_due_times_.end() ? ready_time : std::max(ready_time, found->second);
  }

  // `due_time` comes from GetDueTime. Returns false, and discards the record, if it does not fit.
  [[nodiscard]] bool Push(RoutedRecord record, TimePoint due_time, PacketPool& pool) {
    if (entries_.size() == SwitchLimits::kDeferredBuffer) return false;
    if (record.is_data()) last_due_times_[GetOrderKey(record)] = due_time;
    entries_.push({due_time, push_count_++, pool.CopyRecord(record.bytes())});
    return true;
  }

  // Passes each packet that is due at `now` to `handle`, with its due time as ready_time.
  template <typename Handler>
  void PopDue(TimePoint now, Handler handle) {
    while (deadline() <= now) {
      Packet* packet = entries_.top().packet;
      packet->ready_time = deadline();
      entries_.pop();
      if (!empty()) PrefetchLine(entries_.top().packet->buffer);
      handle(packet);
    }
    // A past due time defers nothing, so those are erased together.
    if (last_due_times_.size() > 2 * entries_.size() + last_due_times_.capacity() / 4) {
      absl::erase_if(last_due_times_, [&](const auto& flow) { return flow.second <= now; });
    }
  }

 private:
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    TimePoint due_time;
    uint64_t push_index;
    Packet* packet;
  };

  static uint64_t GetOrderKey(RoutedRecord record) {
    return uint64_t{record.GetVisited(record.visited_count() - 1)} << 32 | record.flow_hash();
  }

  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  uint64_t push_count_ = 0;
  absl::flat_hash_map<uint64_t, TimePoint> last_due_times_;
};

}  // namespace suvi
