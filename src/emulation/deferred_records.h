#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/wire/record.h"
#include "emulation/delay_line.h"

namespace suvi {

// The records that have reached their destination ToR before their ready time.
//
// Wire stamps are rounded, and count from arrivals that the machine delays unequally, so two ready
// times can be out of order. A wire never reorders: a record also waits for the earlier records of
// its flow from the same neighbor.
class DeferredRecords {
 public:
  [[nodiscard]] bool empty() const { return line_.empty(); }
  [[nodiscard]] TimePoint deadline() const { return line_.deadline(); }

  // Returns when `record`, whose stamp gives `ready_time`, is due.
  [[nodiscard]] TimePoint GetDueTime(RoutedRecord record, TimePoint ready_time) const {
    if (last_due_times_.empty()) return ready_time;
    const auto found = last_due_times_.find(GetOrderKey(record));
    return found == last_due_times_.end() ? ready_time : std::max(ready_time, found->second);
  }

  // `due_time` comes from GetDueTime. Returns false, and discards the record, if it does not fit.
  [[nodiscard]] bool Push(RoutedRecord record, TimePoint due_time) {
    if (!line_.Push(0, record.bytes(), due_time)) return false;
    if (record.is_data()) last_due_times_[GetOrderKey(record)] = due_time;
    return true;
  }

  // Calls `handle(record, due_time)` for each record that is due at `now`.
  template <typename Handler>
  void PopDue(TimePoint now, Handler handle) {
    line_.PopDue(now, [&](PortIndex /*port*/, Bytes bytes, TimePoint due_time) {
      const RoutedRecord record(bytes);
      const auto found = last_due_times_.find(GetOrderKey(record));
      if (found != last_due_times_.end() && found->second <= now) last_due_times_.erase(found);
      handle(record, due_time);
    });
  }

 private:
  // Control records get a key that is never stored.
  static uint64_t GetOrderKey(RoutedRecord record) {
    if (!record.is_data()) return UINT64_MAX;
    return uint64_t{record.GetVisited(record.visited_count() - 1)} << 32 | record.flow_hash();
  }

  DelayLine line_;
  absl::flat_hash_map<uint64_t, TimePoint> last_due_times_;
};

}  // namespace suvi
