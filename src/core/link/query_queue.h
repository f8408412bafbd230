#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "core/wire/record.h"

namespace suvi {

// The query records that wait for one link. They follow all other records of a send, and take a
// quarter of the rate that those leave. A full link still gives them kMinShare, since an overloaded
// fabric is the one that operators need to see.
class QueryQueue {
 public:
  static constexpr size_t kMaxSize = 48 << 10;
  static constexpr double kMinShare = 1.0 / 32;
  static constexpr double kIdleShare = 1.0 / 4;

  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  // Of the next record.
  [[nodiscard]] TimePoint send_time() const { return send_time_; }

  // Discards a record that does not fit. The command repeats its request.
  void Push(Bytes record) {
    if (bytes_.size() + record.size() > kMaxSize) return;
    bytes_.insert(bytes_.end(), record.begin(), record.end());
  }
  // Passes the records that are due to `write`. They stay valid until ReleaseSentRecords. `load` is
  // as Link::load, and the time that the queue was idle counts for at most `burst_duration`.
  template <typename Writer>
  void WriteRecords(TimePoint now, Rate rate, double load, Duration burst_duration, Writer write) {
    const double share = std::max(kMinShare, kIdleShare * (1 - load));
    send_time_ = std::max(send_time_, now - burst_duration);
    while (sent_size_ < bytes_.size() && send_time_ <= now) {
      const Bytes rest = Bytes(bytes_).subspan(sent_size_);
      const Bytes record = rest.first(GetRecordSize(rest));
      write(record);
      sent_size_ += record.size();
      send_time_ += rate.GetTransferTime(static_cast<double>(record.size()) / share);
    }
  }
  void ReleaseSentRecords() {
    bytes_.erase(bytes_.begin(), bytes_.begin() + std::exchange(sent_size_, 0));
    if (bytes_.empty()) Clear();
  }
  void Clear() { bytes_ = std::vector<uint8_t>(); }

 private:
  std::vector<uint8_t> bytes_;
  uint32_t sent_size_ = 0;
  TimePoint send_time_;
};

}  // namespace suvi
