#pragma once

#include <algorithm>
#include <bitset>
#include <optional>
#include <vector>

#include "core/wire/datagram.h"
#include "core/wire/record.h"

namespace suvi {

// Finds the records in one session's datagrams, and joins those that were split. The underlay may
// reorder and duplicate datagrams within kWindowSize sequences.
class RecordReader {
 public:
  static constexpr uint16_t kWindowSize = 1024;
  // Beyond this number of incomplete pieces, the oldest is discarded.
  static constexpr size_t kMaxPieceCount = 64;

  // Datagrams that the neighbor has sent and that have not arrived, modulo 2^16.
  [[nodiscard]] uint16_t lost_count() const { return end_sequence_ - received_count_; }

  void Reset() { *this = {}; }

  // Passes each complete record to `handle`, and none of a duplicated datagram. Shows those that
  // are not split to `prefetch` first. Returns false if the bytes are malformed.
  template <typename Handler, typename Prefetcher = void (*)(Bytes)>
  bool Read(
      const RecordsHeader& header, Bytes bytes, Handler handle,
      Prefetcher prefetch = [](Bytes) {}) {
    if (!RegisterSequence(header.sequence)) return true;
    const auto add_piece = [&](const Extent& extent, Bytes piece) {
      const std::optional<Bytes> record = JoinPiece(extent, piece);
      if (!record) return true;
      const bool is_valid =
          record->size() >= kRecordPrefixSize && GetRecordSize(*record) == record->size();
      if (is_valid) handle(*record);
      return is_valid;
    };

    Extent extent{.first_sequence = header.sequence, .last_sequence = header.sequence};
    if (header.continuation_size > 0) {
      const size_t size = std::min<size_t>(header.continuation_size, bytes.size());
      extent.has_end = size == header.continuation_size;
      if (!add_piece(extent, bytes.first(size))) return false;
      bytes = bytes.subspan(size);
    }
    ForEachWholeRecord(bytes, prefetch);
    bytes = ForEachWholeRecord(bytes, handle);
    if (bytes.size() >= kRecordPrefixSize && GetRecordSize(bytes) < kRecordPrefixSize) return false;
    extent.has_start = true;
    extent.has_end = false;
    return bytes.empty() || add_piece(extent, bytes);
  }

 private:
  // The consecutive datagrams that a piece of a split record came from.
  struct Extent {
    [[nodiscard]] bool Precedes(const Extent& next) const {
      return !has_end && !next.has_start &&
             static_cast<uint16_t>(last_sequence + 1) == next.first_sequence;
    }

    uint16_t first_sequence = 0;
    uint16_t last_sequence = 0;
    // Whether the piece holds the record's first byte, and its last.
    bool has_start = false;
    bool has_end = false;
  };

  struct Piece {
    void Append(const Extent& next, Bytes next_bytes);

    Extent extent;
    std::vector<uint8_t> bytes;
  };

  // Returns the bytes from the first record that is incomplete or malformed.
  template <typename Visitor>
  static Bytes ForEachWholeRecord(Bytes bytes, Visitor visit) {
    while (bytes.size() >= kRecordPrefixSize) {
      const size_t size = GetRecordSize(bytes);
      if (size < kRecordPrefixSize || size > bytes.size()) break;
      visit(bytes.first(size));
      bytes = bytes.subspan(size);
    }
    return bytes;
  }

  // Returns false for a duplicate.
  bool RegisterSequence(uint16_t sequence);
  // Returns the record if this piece completes it. The view is valid until the next call.
  std::optional<Bytes> JoinPiece(const Extent& extent, Bytes bytes);
  // Returns the index of a new, empty piece.
  size_t CreatePiece(const Extent& extent);
  void RemovePiece(size_t index);

  // The first piece_count_ are in use, oldest first. The others keep their buffers for reuse.
  std::vector<Piece> pieces_;
  size_t piece_count_ = 0;
  // Indexed by sequence modulo kWindowSize, for the sequences up to newest_sequence_.
  std::bitset<kWindowSize> is_received_;
  uint16_t newest_sequence_ = UINT16_MAX;
  uint16_t end_sequence_ = 0;
  uint16_t received_count_ = 0;
};

}  // namespace suvi
