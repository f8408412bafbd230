#pragma once

#include <list>
#include <vector>

#include "base/units.h"

namespace suvi {

// The datagrams that have reached the machine but are still on one emulated wire, in order. It
// reuses its buffers, so it allocates only while it grows.
class DelayLine {
 public:
  [[nodiscard]] bool empty() const { return datagrams_.empty(); }
  [[nodiscard]] TimePoint deadline() const {
    return empty() ? kNever : datagrams_.front().due_time;
  }

  // Returns false, and discards the datagram, if the wire would exceed kMaxByteCount.
  [[nodiscard]] bool Push(Bytes bytes, TimePoint due_time) {
    if (byte_count_ + bytes.size() > kMaxByteCount) return false;
    if (spare_.empty()) spare_.emplace_front();
    datagrams_.splice(datagrams_.end(), spare_, spare_.begin());
    datagrams_.back().bytes.assign(bytes.begin(), bytes.end());
    datagrams_.back().due_time = due_time;
    byte_count_ += bytes.size() + kDatagramOverhead;
    return true;
  }

  // Passes each due datagram to `handle`, with the time for which it has been due.
  template <typename Handler>
  void PopDue(TimePoint now, Handler handle) {
    while (deadline() <= now) {
      const Bytes bytes = datagrams_.front().bytes;
      byte_count_ -= bytes.size() + kDatagramOverhead;
      handle(bytes, now - deadline());
      spare_.splice(spare_.begin(), datagrams_, datagrams_.begin());
    }
  }

 private:
  static constexpr size_t kMaxByteCount = size_t{64} << 20;
  static constexpr size_t kDatagramOverhead = 64;

  struct Datagram {
    std::vector<uint8_t> bytes;
    TimePoint due_time;
  };

  std::list<Datagram> datagrams_;
  std::list<Datagram> spare_;
  size_t byte_count_ = 0;
};

}  // namespace suvi
