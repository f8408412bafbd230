#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace suvi {

// The last part of a link's delay is not waited for, which saves a wake-up and a copy at each hop.
// Ready times still include it, so only probes and heartbeats take effect early, by at most this
// part of a period.
inline constexpr int kLookaheadsPerProbePeriod = 10;

// Datagrams or records that have reached the process but are still on an emulated wire. They leave
// in order of due time, and in order of entry for equal times. Buffers are reused, so it allocates
// only while it grows.
class DelayLine {
 public:
  [[nodiscard]] bool empty() const { return heap_.empty(); }
  [[nodiscard]] TimePoint deadline() const { return empty() ? kNever : heap_.front().due_time; }

  // Returns false, and discards `bytes`, if the line would exceed kMaxByteCount.
  [[nodiscard]] bool Push(PortIndex port, Bytes bytes, TimePoint due_time) {
    if (byte_count_ + bytes.size() > kMaxByteCount) return false;
    if (free_buffers_.empty()) {
      free_buffers_.push_back(buffers_.size());
      buffers_.emplace_back();
    }
    const uint32_t buffer_index = free_buffers_.back();
    free_buffers_.pop_back();
    buffers_[buffer_index].assign(bytes.begin(), bytes.end());
    byte_count_ += bytes.size() + kEntryOverhead;
    heap_.push_back({due_time, push_count_++, buffer_index, port});
    std::push_heap(heap_.begin(), heap_.end(), IsLater());
    return true;
  }

  // Calls `handle(port, bytes, due_time)` for each entry that is due at `now`.
  template <typename Handler>
  void PopDue(TimePoint now, Handler handle) {
    while (deadline() <= now) {
      std::pop_heap(heap_.begin(), heap_.end(), IsLater());
      const Entry entry = heap_.back();
      heap_.pop_back();
      const Bytes bytes = buffers_[entry.buffer_index];
      handle(entry.port, bytes, entry.due_time);
      byte_count_ -= bytes.size() + kEntryOverhead;
      free_buffers_.push_back(entry.buffer_index);
    }
  }

  // Multiplies the time from `now` to each due time of `port` by `factor`.
  void ScaleRemainingTime(PortIndex port, TimePoint now, double factor) {
    for (Entry& entry : heap_) {
      if (entry.port != port || entry.due_time <= now) continue;
      entry.due_time = now + std::chrono::ceil<Duration>((entry.due_time - now) * factor);
    }
    std::make_heap(heap_.begin(), heap_.end(), IsLater());
  }

 private:
  static constexpr size_t kMaxByteCount = size_t{64} << 20;
  static constexpr size_t kEntryOverhead = 64;

  struct Entry {
    TimePoint due_time;
    uint64_t push_index;
    uint32_t buffer_index;
    PortIndex port;
  };

  struct IsLater {
    bool operator()(const Entry& left, const Entry& right) const {
      return left.due_time != right.due_time ? left.due_time > right.due_time
                                             : left.push_index > right.push_index;
    }
  };

  std::vector<Entry> heap_;
  std::vector<std::vector<uint8_t>> buffers_;
  std::vector<uint32_t> free_buffers_;
  uint64_t push_count_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace suvi
