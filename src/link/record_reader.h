#pragma once

#include <algorithm>
#include <vector>

#include "wire/datagram.h"
#include "wire/record.h"

namespace suvi {

// Finds the records in one session's datagrams, and joins those that were split. A split record
// whose datagrams are not consecutive is lost.
class RecordReader {
 public:
  // Datagrams that the neighbor has sent and that have not arrived, modulo 2^16.
  [[nodiscard]] uint16_t lost_count() const { return end_sequence_ - received_count_; }

  void Reset() {
    partial_.clear();
    end_sequence_ = 0;
    received_count_ = 0;
  }

  // Passes each complete record to `handle`. Returns false if the bytes are malformed.
  template <typename Handler>
  bool Read(const RecordsHeader& header, Bytes bytes, Handler handle) {
    const uint16_t next_sequence = header.sequence + 1;
    if (static_cast<int16_t>(next_sequence - end_sequence_) > 0) end_sequence_ = next_sequence;
    ++received_count_;

    const Bytes continuation =
        bytes.first(std::min<size_t>(header.continuation_size, bytes.size()));
    if (!partial_.empty() && header.sequence == partial_sequence_) {
      partial_.insert(partial_.end(), continuation.begin(), continuation.end());
      partial_sequence_ = next_sequence;
      if (partial_.size() > UINT16_MAX || continuation.size() == header.continuation_size) {
        const bool is_valid =
            partial_.size() >= kRecordPrefixSize && GetRecordSize(partial_) == partial_.size();
        if (is_valid) handle(Bytes(partial_));
        partial_.clear();
        if (!is_valid) return false;
      }
    }

    bytes = bytes.subspan(continuation.size());
    while (bytes.size() >= kRecordPrefixSize) {
      const size_t size = GetRecordSize(bytes);
      if (size < kRecordPrefixSize) return false;
      if (size > bytes.size()) break;
      handle(bytes.first(size));
      bytes = bytes.subspan(size);
    }
    if (!bytes.empty()) {
      partial_.assign(bytes.begin(), bytes.end());
      partial_sequence_ = next_sequence;
    }
    return true;
  }

 private:
  // The start of a split record, and the sequence of the datagram that continues it.
  std::vector<uint8_t> partial_;
  uint16_t partial_sequence_ = 0;
  uint16_t end_sequence_ = 0;
  uint16_t received_count_ = 0;
};

}  // namespace suvi
